# OP9: a restore brought a removed server back

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

A stolen server was removed after the backups. After the restore the primaries served it again. A second `remove` said "Removed", and published nothing.

## Cause

The profile's directory kept the removal that the catalog had lost, and `remove` looked only there. If the catalog had an earlier record of that server, the directory listed it again, and dropped the removal's proof.

## Fix

The catalog gets its layout back, as [OP8](OP8.md) tells. A directory never lists a removed server again, and knows which of its records the catalog has lost. `add` and other orders are planned without those.
`remove` reads the catalog's own record before it says "Removed".

## Cost

One fresh read for each server that was removed already.

## Tests

`a_server_that_was_removed_since_the_backups_stays_out` in `cli/tests/cluster/lost_layout.rs`.
