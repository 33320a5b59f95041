# K60c: a request that had applied was reported as failed when it was sent again after a recovery

**State:** fixed

## How it showed

In the simulator, a user's conditional save applied, and a recovery kept it but dropped her next save. She sent the first request again, and got the error for lost work (exit code 7), which says that it did not apply (P28).

## Cause

The fix for [K60a](K60a.md) asked whether this attempt had sent the update. An earlier attempt may have, as may one in a parent ring.

## Fix

The signed update remembers that it was sent, and the outcome is then unknown. A request's successor always counts as sent, since an earlier call may have made the same one.

## Cost

Such a retry does not get its first outcome until the user has accepted the loss.

## Tests

`a_request_that_was_applied_does_not_fail_when_it_is_sent_again_after_a_recovery` in `sim/tests/seats/recoveries.rs`. The planted bug is `f7-retry-fails-though-applied`.
