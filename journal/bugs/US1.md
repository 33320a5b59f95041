# US1: a watch never sent a growing HDF5 or WAV file, and did not name it

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

A recorder kept a file open for a minute, and updated its header ten times a second. Keel had no version of it, and the watch said only that it was behind.

## Cause

The file was uploaded, and only then read again. So the header had to stand still for the whole upload. The error was hidden, and the file was tried for ever.

## Fix

Local readings alone fix the moment (`sync/src/growing/moment.rs`). The file is hashed in blocks of 1 MiB. Its first block, its last four and any that have been seen to change are then read twice in quick succession, and are held in memory. Each other block must still have its hash when it is uploaded. If one has not, the file is hashed again, that block is held too, and the upload begins again, three times at most.

A file that fails in two rounds in a row is named.

We weighed a copy in a temporary file. It needs as much room as the recording, and still has to be checked in the same way.

## Cost

Up to 64 MiB of memory for each such file. It is read twice, as before. These are still only named, and not sent: a file in which over 32 blocks keep changing, one whose busy blocks never rest for two readings, and a database of over 1 MB whose own file is written during every upload.

## Tests

`a_file_whose_header_changes_as_it_grows_is_sent_while_it_does` and `a_watch_names_a_file_that_it_cannot_read_in_one_state`, in `cli/tests/cluster/sync/watching.rs`.
