# MO6: another site's `touch` was a rival of an editor's save

**State:** fixed. A model found it.

## Cause

A rename kept a copy of its target unless that had the number which the mount had shown. A version that the mount had only just learned of counted as unshown, whatever its bytes.

## Fix

A later version with the shown bytes may be replaced too, and is no news. The exception of [LG3](LG3.md) stays, for an empty file that was made exclusively here.

## Tests

`a_rename_onto_a_touched_file_keeps_no_copy_of_the_bytes_that_were_read`.
