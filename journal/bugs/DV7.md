# DV7: whoever may only add could push out a deleted file's versions

**State:** fixed

## How it showed

A model found it, trying to break the new rule. Under `--keep-versions`, her saves of that name dropped the owner's.

## Cause

Only a live file counted as another's.

## Fix

Under such a limit a deleted one does too.

## Cost

In such a project she cannot use a name again once it has been deleted.

## Tests

`w28_whoever_may_add_creates_in_her_folder_and_does_nothing_else`, in `execution`.
