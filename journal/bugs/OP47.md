# OP47: after a restore dropped an open file's version, reading it and unmounting seemed to hang

**State:** fixed

**Found by:** a model, testing the operator's tools.

## How it showed

A program kept its log open while a restore dropped the last version. After its next line, `cat` had not ended in 20 s, nor `keel unmount` in 100 s.

## Cause

The change needs bytes that no server has. Each fetch of them took 30 s to give up, and each call made several.

## Fix

In a project that has been through a recovery, a read that has taken 3 s looks in the file's history. If no kept version has its bytes, it fails, and says how to get what was written. The append cannot be saved: joined to any other version, it would be a state that the file never had.

## Cost

In such a project, a slow read of an open file whose version has expired fails, even if the servers have yet to drop its bytes.

## Tests

`an_append_to_a_version_that_a_restore_has_dropped_is_refused_with_its_cause` in `cli/tests/cluster/mounted.rs`, with a planted bug.
