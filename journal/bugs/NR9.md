# NR9: a lost `unshare` stayed lost in a project that the recovery left removed

**State:** fixed

## How it showed

A model found it. A restore from backups lost a `project restore` and a later `unshare`. The owner ran `accept-loss`, the administrators confirmed, and she restored the project again. The removed member read her new files.

## Cause

The administrators' confirmation covered closed projects, whose members `accept-loss` cannot read or change.

## Fix

A plain project that is restored after its ring has reopened waits for an owner's confirmation. `project restore` says so.

## Cost

After `admin confirm`, that holds for every later restoration in the ring, even of a project that was removed long after the loss. The ring could tell those apart by noting each confirmed project as it closes. That was not built.

## Tests

`w24_the_administrators_do_not_confirm_a_project_that_is_restored_later`, in `cli/tests/cluster/lost_names/unconfirmed.rs`.
