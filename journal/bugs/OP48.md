# OP48: a restore put a removed member back in her group

**State:** fixed

## How it showed

A model found it, testing the operator's tools. A manager had removed her since the backups. After the recovery and everyone's `accept-loss`, she read a new file.

## Cause

Only the rings kept such a removal, and they had all been restored. The same held for `unshare` in a project that is not private.

## Fix

The profile keeps a note of each `group remove` and `unshare`, with the header that showed it. `accept-loss` makes each again whose member is back. The request is guarded with that header (rule W8), so it undoes no later decision.

## Cost

A small file for each removal, and a read for each in `accept-loss`. She has her right until the remover accepts the loss, as in [CL2a](CL2a.md). [OP48a](OP48a.md) extended the notes to the web site and the library.

## Tests

`accepting_a_loss_takes_away_again_the_rights_that_nobody_has_given_back` in `cli/tests/cluster/lost_layout.rs`. Planted: `a-lost-removal-from-a-group-stays-lost`.
