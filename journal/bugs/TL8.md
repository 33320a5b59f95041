# TL8: after Ctrl-C of `keel mv -r`, nobody can lock a file in that folder for a minute

**State:** open

## How it showed

A model found it. A move of 8,000 files was interrupted, and `flock` on a file that was still in the folder then waited 60 s. In 0.3.0 it does not wait. It breaks P836.

## Cause

`Moving::run` ends its `FolderLease` ([LG4](LG4.md)) only after `run_steps` has returned. SIGINT ends the command first, so the lease has to lapse.

## Fix

None has been tried. The command should end the lease at SIGINT and SIGTERM.

## Tests

`audit/bugs/TL8.sh`, which is expected to fail.
