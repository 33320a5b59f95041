# FM14: a read of a file that was still pending did not count

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

An editor read a new file before its first save. It later replaced a colleague's version with no copy.

## Cause

A read was noted as the saved content, and there was none yet.

## Fix

The read is noted without one, and the first save fills it in. The note also follows a rename inside a new folder, or of one.

## Cost

None.

## Tests

`a_later_version_is_kept_from_whoever_wrote_a_file_or_read_it_before_its_first_save` in `mount/src/tests/conflicts.rs`, with planted bugs.
