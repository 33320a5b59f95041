# K54: outside the catalog a member keeps its voting key, and the catalog does not hear of a new one

**State:** an assumption. See [the guarantees](../../docs/understand/guarantees.md#assumptions). What follows is from before that.

## How it showed

After one member of four had come back with a new key, the other three disks still held a quorum of the ended epoch's keys. Nearly a minute later the catalog had not heard of the new epoch.

## Cause

Only the catalog's members name keys for later epochs (rule E4). Nobody announces an epoch that only changes a key.

## Fix

None was tried. Announcing each new key has a price: `keel admin recover` refuses a survivor that has missed an announced epoch.

## Tests

`no_quorum_of_disks_keeps_the_keys_of_a_rings_last_epoch` and `the_catalog_hears_of_a_members_new_key_without_a_command` in `sim/tests/keys.rs`, which are expected to fail.
