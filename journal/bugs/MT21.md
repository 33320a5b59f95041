# MT21: `keel pending --copy-to` left out links, empty folders and modes

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

It exited with 0 and advised removing the journal, though a link and an empty folder were missing, and a script was not executable.

## Cause

It copied only the bytes of files.

## Fix

It makes new folders and links too, and sets modes and times. The links of all journals come last, and nothing is put below one.

## Cost

None.

## Tests

`pending_links_empty_folders_modes_and_times_are_copied_out` in `mount/src/tests/journal.rs`.
