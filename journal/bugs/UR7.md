# UR7: a link outlives a folder whose last file is deleted

**State:** open

## How it showed

A model found it, trying to break the fix of [PR1](PR1.md). After `keel rm` of a folder's only file, `ls` no longer showed the folder. Its link read what was next copied to that name.

## Cause

A folder with no marker goes with its last file. The commands and Python give up only the names that the user wrote. It is [PR1a](PR1a.md) by another way.

## Fix

None was built. To end the rights with the last file would break every outbox that is emptied and filled again, and refuse a writer's plain `rm`.
If sharing saved the folder's marker, the folder would stay in sight with its right. That would cover only new shares, and S3 would list one more object.

## Tests

`audit/bugs/UR7.sh`, which is expected to fail.
