# LM3: a restore could undo `private-by-default`

**State:** fixed

## How it showed

A model found it in the journal, as a limit that the manual no longer had. After a restore from older backups, new projects were plain again.

## Cause

Only the profile that gave the order remembered it. If that was restored too, or another administrator ran the recovery, nobody repeated it.

## Fix

Signers and servers keep it as they keep a revocation (rule O5), and signers pass it back. An order that turns it off is kept too, and the latest decides.

As with [a revocation](OP22b.md), nothing recalls it if every kept file is put back too. An order that 0.3.0 gave is only in its own profile. A signer's copy that lacks signatures is not repeated.

## Cost

One message to each server for such an order.

## Tests

`a_signer_or_one_servers_file_brings_back_the_order_for_private_projects` in `cli/tests/cluster/kept_orders.rs`. Planted: `o5-an-order-on-privacy-is-not-kept`.
