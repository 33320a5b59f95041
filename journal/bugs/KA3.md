# KA3: a recovery left a former member fenced

**State:** fixed

## How it showed

After a recovery from a split, a server that had left the ring long before reported itself fenced and unhealthy.

## Cause

Every server with a replica that was not retired in the newest epoch was taken for a joiner, fenced, and never told of the order.

## Fix

The joiners are those that the handover names. The order goes to every server that has a replica.

## Cost

None known.

## Tests

In `sim/tests/seats/recoveries.rs`: `a_former_member_that_has_missed_an_epoch_stays_retired`. It has no planted bug of its own.
