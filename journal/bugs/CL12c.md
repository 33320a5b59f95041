# CL12c: a confirmation by an owner who missed the lost entries forks the keyring

**State:** open

## How it showed

The author of rule W24 noted it as a limit. It is a bug, since a profile still has those entries.

## Cause

The new entry takes the place of a lost one. Whoever saw that refuses the other branch, since someone whom it removed may have made it.

## Fix

None. Each owner's `accept-loss` now puts back all that she has seen, so it happens only if another owner goes first.

## Cost

Those members can neither save nor read new files until they run `keel project forget`, and accept the project again.

## Tests

`an_owner_can_save_after_another_has_confirmed_without_her_lost_entry`, in `client/tests/core/private_projects.rs`, is expected to fail.
