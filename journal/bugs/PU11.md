# PU11: two mounts that made one file with the same bytes got a conflict

**State:** fixed

**Found by:** a model, trying other stores' bug reports on Keel.

## How it showed

Two Git pushes that shared a blob left a conflict's copy with the same bytes, and `fsync` of each folder above then failed.

## Cause

An overtaken save was judged by its version, and not by its content.

## Fix

A new file that has been closed counts as saved if the version that overtook it has its bytes and its mode. A rename onto such a version keeps no copy.

Two equal changes to a file that existed are still a conflict: both sites may have added one to a counter. So is a file that is still open, since more may follow.

## Cost

The mount reads the other version, if the sizes agree. Two sites that begin one log with the same line, with no lock, get one line and no notice.

## Tests

`two_new_files_are_one_if_their_bytes_and_modes_are_the_same` and the two after it, in `mount/src/tests/conflicts.rs`.
