# FR1: after a restore, `add` removed the servers that had every seat

**State:** fixed. A model found it, testing the fixes of recovery.

## How it showed

All machines were replaced after the backups. The rings were recovered on the old ones. A repeated `add` then restored their removals, and no command brought the rings back.

## Cause

The fix of [OP9](OP9.md) restored every proven removal, with none of the checks of `remove`.

## Fix

A removal stays lost while that server has a seat, or while the profile lists it and a ring needs its copy. The command names those servers. It looks at the seats again once it has its signatures.

Only the command checks this. The catalog and the other signers do not.

## Cost

One more survey. The operator drains and removes those servers again.

## Tests

`a_lost_removal_is_not_restored_while_the_server_has_seats` in `cli/tests/cluster/lost_layout.rs`. Planted bug: `w21-a-member-is-removed-again`.
