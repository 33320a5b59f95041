# UR5: whoever got her key since the backup was not told of her lost saves

**State:** fixed

## How it showed

A model found it. Ada invited the site after the backup, and saved there. After the restore she invited it again, and got the older version with no word.

## Cause

Her next key took over the last one's removals, but not its floors. The test also showed that she could not sign in at all if the catalog had a list of her devices: a key that it has lost may not read that.

## Fix

A next key takes over the floors and the noted erasures. A key that may not read the catalog counts as ended. [UR5a](UR5a.md) is what is left.

## Cost

None.

## Tests

`test_whoever_joined_since_the_backup_is_told_of_her_loss_and_gets_no_lost_membership`, in `web/tests/test_restore.py`.
