# CL60: a sync from Keel conflicts with itself when it replaces hard links of one file

**State:** open

## How it showed

A model found it, testing the commands. Four or five of six names were left alone, with exit code 4. Nothing is lost, and each further run replaces at least one more.

## Cause

Replacing one name moves the change time of the others, so their stamps no longer match.

## Fix

None was built. Ignoring the change time would miss a write that sets the modification time back, and would then destroy it. A safe fix must compare the bytes again.

## Cost

None.

## Tests

`audit/bugs/CL60.sh`.
