# OP25: `admin group --dismiss` with a mistyped group said "Done"

**State:** fixed

## How it showed

A model found it, testing the operator's tools. The command created an empty group, and the manager kept her powers.

## Cause

A missing group counted as a new one, and nothing checked that the user was a manager.

## Fix

A dismissal fails with 3 unless the group exists, and the user is its manager or lately was. So it can still be run again after an outage. The plan says when a group is new.

## Cost

One read of the group's history, for a user who is not a manager now.

## Tests

`no_command_says_that_it_took_a_right_from_someone_who_never_had_it` in `cli/tests/cluster/groups.rs`.
