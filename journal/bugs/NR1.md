# NR1: a removed recovery key took over an unconfirmed project

**State:** fixed

## How it showed

A model found it. A restore lost the removal of a leaked recovery key. Its thief made herself an owner, read the files, confirmed the members and removed the real owner.

## Cause

Rule W24 suspended only the rights to read and write.

## Fix

The ring refuses a recovery key until the members are confirmed.

## Cost

Whoever has only a recovery key then needs `keel admin set-owner` first.

## Tests

`w24_a_recovery_key_makes_no_owner_until_the_members_are_confirmed` in `execution`, and `w24_a_recovery_key_opens_an_unconfirmed_project_only_to_an_owner_whom_the_administrators_name` in `cli/tests/cluster/lost_names/unconfirmed.rs`.
