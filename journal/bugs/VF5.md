# VF5: the restore of one database leaves its later log

**State:** open

## How it showed

A model found it, as [UP10](UP10.md) for one file. After `restore --version 1`, a download had rows that the database never held. 0.3.0 does the same.

## Cause

The restore of one file touches no other.

## Fix

Two were built, and both are undone. Each made more wrong answers than it ended.

| rule | what a model then found |
|---|---|
| Delete the live logs | It deletes the right log too ([VF1](VF1.md)), misses a deleted database, and fails on a long path ([VF7](VF7.md)). |
| Give it the logs of one moment ([the patch](../restore-one-database.patch)) | No one moment is right: [XF1](XF1.md), [XF2](XF2.md), [XF3](XF3.md), [XF4](XF4.md), [XF5](XF5.md). |

The history does not record which log belongs to which bytes, and one file at a time leaves states between. So the next try should change no log at all. It could refuse while a live log has never lain beside the restored bytes, by `logs_beside`, as `cp --version` decides ([VP2](VP2.md)).

## Tests

`one_restored_database_loses_its_later_log`, which is expected to fail. It has only a live database and a `-wal`. The next try needs a `-journal` too, a deleted database, and a file that is no database.
