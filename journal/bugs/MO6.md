# MO6: another site's `touch` was a rival of an editor's save

**State:** fixed for a lock's holder, and otherwise as promised. A model found it.

## Cause

A rename kept a copy of its target unless that had the number which the mount had shown. A version that the mount had only just learned of counted as unshown, whatever its bytes.

## Fix

Under the file's lock, a later version with the shown bytes may be replaced too, and is no news. At first that needed no lock, which narrowed P103: without one, the copy is what Keel promises. The exception of [LG3](LG3.md) stays, for an empty file that was made exclusively here.

## Tests

`a_holders_rename_onto_a_touched_file_keeps_no_copy_of_the_bytes_that_were_read`.
