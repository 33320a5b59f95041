# NR9: a lost `unshare` stayed lost in a project that the recovery left removed

**State:** fixed

## How it showed

A model found it. A restore from backups lost a `project restore` and a later `unshare`. The owner ran `accept-loss`, the administrators confirmed, and she restored the project again. The removed member read her new files.

## Cause

The administrators' confirmation covered closed projects, whose members `accept-loss` cannot read or change.

## Fix

A plain project that is restored after its ring has reopened waits for an owner's confirmation. `project restore` says so.

## Cost

At first that held for every later restoration in the ring: see [NF5](NF5.md).

## Tests

`w24_the_administrators_do_not_confirm_a_project_that_is_restored_later`, in `cli/tests/cluster/lost_names/unconfirmed.rs`.
