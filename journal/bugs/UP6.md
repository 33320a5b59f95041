# UP6: the upgrade page failed a new operator

**State:** fixed

## How it showed

A model followed the page, and another met the first fault too (PC16). An administrator's profile could not take the turn, and was told twice to ask a project's owner. With the earlier release, `finish` said that there was nothing to finish.

## Cause

Only enrolled users can hold a turn, and the catalog's refusal was passed on both as a message and as its source. `finish` compared the cluster only with its own level.

## Fix

The error says how to enrol, once. `finish` fails if a server has a later release. The page says which profile and which release each step needs.

## Tests

`check_who_holds_turns` and `check_that_finish_looks_again` in the cluster's `levels.rs`.
