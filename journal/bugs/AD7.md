# AD7: a server that is down during a `revoke` never keeps it

**State:** open

## How it showed

A model found it. A primary and a secondary were stopped while `keel admin revoke` ran. 30 s after they had caught up, neither had the order in its `.kept` file. The revocation itself held. It breaks rule O5. A recovery with only such servers was not run.

## Cause

`keep_revocation` in `reads/src/kept_orders.rs` runs only when the command hands the order over. Rotations come from the directory, so they are caught up. By reading, a server that is added later keeps no earlier revocation either.

## Fix

None has been tried. A server should take what it keeps from state that it catches up on.

## Tests

`audit/bugs/AD7.sh`, which is expected to fail.
