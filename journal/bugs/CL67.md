# CL67: `cp --metadata` of a file onto itself undid a save that raced with it

**State:** fixed

## How it showed

A model found it in 3 of 40 racing copies. S3's copy onto itself was safe.

## Cause

The copy had no condition.

## Fix

A copy of a file's latest version onto itself applies only while that is the latest. Otherwise it is a conflict.

## Cost

None.

## Tests

`folders::copies::a_copy_of_a_file_onto_itself_undoes_no_save`.
