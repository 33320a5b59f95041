# TL8: after Ctrl-C of `keel mv -r`, nobody could lock a file in that folder for a minute

**State:** fixed

## How it showed

A model found it. A move of 8,000 files was interrupted, and `flock` on a file that was still in the folder then waited 60 s. In 0.3.0 it does not wait. It breaks P836.

## Cause

`Moving::run` ended its `FolderLease` ([LG4](LG4.md)) only after `run_steps` had returned. SIGINT ended the command first, so the lease had to lapse.

## Fix

`keel mv` catches the signals that would end it. It drops the steps under way, ends the lease, and then dies of that signal, so a shell's loop ends as before. A second signal ends it at once. A step that arrives late is refused by its guard.

## Cost

One save between the signal and the end. After SIGKILL the lease still has to lapse.

## Tests

`a_move_that_a_signal_ends_frees_its_folder`, in `cli/tests/cluster/mounted.rs`.
