# KH19b: `recover` threw away the signatures that its last order was given while it was not running

**State:** fixed

## How it showed

By reading the fix for [KH19a](KH19a.md), and then with real servers. The operator ended the command while its last file was being carried round, put the signed file back, and ran the command again. That replaced the file, and asked for the
signatures once more. An operator who always works so, as one may with every other order, could never end a recovery.

## Cause

A recovery order that the servers may have refused for its date must be signed anew. Any order with enough signatures was taken for such a one.

## Fix

The command notes, beside the file, which recovery orders it has gone on with. Only those are signed anew.

## Cost

An order that lay unused until the ring had saved again is refused once, and signed anew in the next run.

## Tests

`a_recovery_that_is_run_again_has_its_order_signed_anew_only_if_it_was_used` in `cli/tests/cluster/orders.rs`. Planted bugs: `f6-unused-order-signed-anew` and `f6-used-order-sent-again`.
