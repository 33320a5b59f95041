# CL54: the mount of a removed snapshot went on serving an erased version

**State:** fixed

**Found by:** a model, testing the clients.

## How it showed

A snapshot's mount had read a file. The snapshot was removed, and that version erased. 40 s later, `cat` still gave its bytes.

## Cause

A mount of an earlier state looks no name up twice, and its caches answered the read.

## Fix

Each `open` there asks the nearest server for the file, and fails if that is refused. With no answer in a second it goes on, so that an outage does not end a job whose data is cached.

## Cost

A read at the user's site for each `open` in such a mount, and up to a second in an outage. Nothing was timed.

## Tests

`a_mount_of_an_earlier_state_opens_no_version_that_was_erased_since_it_read_it` in `cli/tests/cluster/mounted.rs`, with a planted bug.
