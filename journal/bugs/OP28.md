# OP28: a recovery from a secondary's state dropped the backups' version of a file

**State:** fixed for the recovery itself. A model found it, testing the operator's tools.

## How it showed

A file's version was in the backups, and had expired since. The recovery went on from a secondary's state, which listed only later versions, whose bytes nobody had. Nothing was set aside.

## Cause

A member set nothing aside if the state that it copied descended from its own.

## Fix

A fenced member without its key that copies a state sets aside its last version of each file which that state has replaced and no longer keeps. A file that was deleted since is left out.
A member that is only behind has its key, and sets nothing aside. Otherwise an ordinary recovery would copy out versions that their owners have erased.

## Cost

One pass over the state on each such member. A version that was erased after the backups, of a file that lives on, is set aside too.

## What is left

If the backups' version has not expired at the recovery, it stays in the ring and expires as usual, even while its successors have no bytes. The rules of expiry cannot see bytes. Keys that have split off since the backups are not compared.

## Tests

`the_backups_version_is_set_aside_if_the_secondarys_state_has_only_versions_without_bytes` in `cli/tests/cluster/lost_layout.rs`. Planted bug: `f6-followers-state-drops-the-backups-version`.
