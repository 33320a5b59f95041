# TL5: a run of another site's touches took the name from a lock holder's write

**State:** fixed. A model found it, and no release had it.

## How it showed

One mount held `flock` on a file, and appended and synced lines. Three others ran `touch` on it in a loop. The eighth `fsync` failed with `ESTALE`, and its line went to a conflict's copy. Without the touches, 76 of 76 appends were saved.

## Cause

After a conflict the mount reads the latest number, and then the version. It dropped that version unless it had that very number. A touch between the two reads so left it unable to tell that [no byte had changed](LG3.md), and it took unknown for different.

## Fix

A later version counts too, and the write is made on top of it. The first number still decides whether a save in doubt can yet apply. A rename reads the version once, and so did not have this mistake.

## Cost

The holder's save is tried again for as long as touches keep coming first.

## Tests

`a_run_of_touches_takes_no_name_from_a_holders_write`.
