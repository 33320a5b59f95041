# OP11: an upgrade on a full disk deleted every ring's checkpoint

**State:** fixed

## How it showed

A model, testing upgrades, started the new release twice on four servers with 16 KiB free. Each set its index aside, and the second start replaced that folder with the half-made new one.

## Cause

Any error without a code of the system counted as damage, and the library wraps `ENOSPC` with a path. Setting a folder aside deleted the earlier one.

## Fix

Damage goes by the error's kind, must show twice, and is not acted on while the disk is full. A folder that is set aside takes the next free name. The journal is not cut at an unreadable page while it has the only checkpoints.
After the upgrade it never has: see [CO9](CO9.md).

## Cost

An index with a bad sector stops the start, until the operator moves it away. Folders that are set aside add up.

## Tests

In the store: `only_damage_that_shows_twice_sets_an_index_aside`, `no_folder_that_is_set_aside_replaces_another`, and `failed_calls.rs`, which also fails each call of an upgrade in turn.
