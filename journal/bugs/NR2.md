# NR2: a confirmation did not show who was in a group

**State:** fixed

## How it showed

A model found it. A restore lost a `group remove`. The owner was shown only the group's name, confirmed it, and the removed user read new files.

## Cause

The list had the project's grants, and expanded no group.

## Fix

It shows who is in each group, as the catalog has it.

## Cost

A project that is shared with a group can be confirmed only while the catalog has a quorum.

## Tests

`w24_an_owner_is_shown_who_is_in_each_group_that_she_confirms`, in `cli/tests/cluster/lost_names/unconfirmed.rs`.
