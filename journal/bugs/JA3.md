# JA3: in a reconciliation, a stolen ring can ask for anyone's revocation

**State:** fixed

## How it showed

The journal admitted it, and a model wrote its test.

## Cause

A ring's register has only the revoked key, and no proof that anyone ordered that.

## Fix

A reconciliation writes no revocation. `recover` repeats those whose signed orders [a server or a signer has kept](../kept-orders.md), and names any other key that a ring has revoked.

## Cost

A revocation that only a ring's register has is no longer written. It still holds in that ring.

## Tests

`w17_a_revocation_that_no_administrator_signed_is_not_written`, and `kept_orders::a_recovery_takes_no_revocation_from_a_server_unless_those_in_office_signed_it`. Planted: `o5-a-server-revokes`, `o5-retired-keys-revoke`.

## What else was weighed

- **Believing only most of the rings** would drop a true revocation that one ring has applied, which is promised to hold.
- **Keeping the catalog's certificate** fails for one from an epoch that the recovery has dropped.
