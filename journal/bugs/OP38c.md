# OP38c: Python is not told that its save has removed the last recovery key

**State:** open

## How it showed

The author of rule W26 noted it as a limit.

## Cause

A revoked owner's recovery keys go with her. Only the commands and the log report that, and Python shows no log.

## Fix

None. Python could warn of each of `take_new_keys`.

## Cost

The project has no recovery key, and only `project show` and the site say so.

## Tests

`audit/bugs/OP38c.py`, which is expected to fail.
