# OP10: a new ring that was passed over could not be recovered

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

A site was added after the backups, and its server was off during the recovery. Once it was back, `add` published nothing, and `recover` gave up.

## Cause

The catalog had lost the ring's record, so its other members took no order for it. The profile still had the record, so `add` saw nothing to publish.

## Fix

The catalog gets its layout back, as [OP8](OP8.md) tells. If no copy of such a ring is left, `recover` says that all its saves are lost, and begins it empty. Otherwise the site could create no project.

## Cost

As for OP8.

## Tests

`a_new_ring_that_was_passed_over_is_recovered_once_its_server_is_back` and `a_new_ring_of_which_no_copy_is_left_takes_projects_again` in `cli/tests/cluster/lost_layout.rs`.
