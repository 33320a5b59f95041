# JA3: in a reconciliation, a stolen ring can ask for anyone's revocation

**State:** open

## How it showed

The journal admitted it, and a model wrote its test.

## Cause

A ring's register has only the revoked key, and no proof that anyone ordered that.

## Fix

None yet. Since [OP43](OP43.md), a profile's own revocations are repeated first, so those that rest on the rings' word are fewer and stand out. A fix needs the signed order in the catalog's log and in the register.

## Cost

None.

## Tests

`w17_a_revocation_that_no_administrator_signed_is_not_written` shows it.

## What else was weighed

- **Believing only most of the rings** would drop a true revocation that one ring has applied, which is promised to hold.
- **Keeping the catalog's certificate** fails for one from an epoch that the recovery has dropped.
