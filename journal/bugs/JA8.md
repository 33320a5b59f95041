# JA8: a watch deleted a moved file that it could not save

**State:** fixed

## How it showed

The journal admitted it, and a model then showed it. A file that was rewritten without pause was moved, and Keel had it under neither name.

## Cause

A save that failed because its file changed held nothing back, so that one such file could not stop all deletes.

## Fix

It counts as a change that has not arrived ([CM11](CM11.md)), as it does in a plain sync. While a delete waits, the watch names the file.

## Cost

Such a file holds back a watch's deletes until it rests or is excluded.

## Tests

`sync::watching::a_moved_file_keeps_its_old_name_while_it_is_rewritten_too_fast_to_be_saved`.
