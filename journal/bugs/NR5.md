# NR5: after a lost handover, nobody could confirm a private project

**State:** fixed

## How it showed

A model found it. An owner made a successor and lowered her own right, and a restore lost both. The entries came back, so the keyring had one owner and the ring another.

## Cause

A `share` always needed a new entry, which she could no longer sign.

## Fix

In an unconfirmed project, a `share` whose role the keyring already has only sets the right. She repeats hers, and her successor confirms. The refusal of her own confirmation says so.

## Cost

None known.

## Tests

`w24_a_lost_handover_of_a_private_project_can_be_repeated`, in `cli/tests/cluster/lost_names/unconfirmed.rs`.
