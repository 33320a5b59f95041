# XC2a: a forked worker's write got 200 and was dropped, if its first attempt was lost

**State:** fixed

## How it showed

A model found it while fixing [XC2](XC2.md), and saw no fix.

## Cause

The second call's retry is the very request that a retry of the first call would be, so it got the first one's success.

## Fix

The two cannot be told apart, but they need not be. Such a request never applies again, and gets the earlier success only while that is true of both: the object's latest version is the one that the first call made, and a copy's source still has those bytes. A bucket must still exist, be gone, or have that versioning. Otherwise the answer is 503, which means "not known". See `Attempt::accept_earlier`.

## Cost

With the SDK for C++, a true retry gets 503 if its first answer was lost and someone has written since. P73 promises it the first success, so that was the known issue XC2c, and is now among the manual's limits. No gateway can fix both, since the requests are the same. It still applies once. Every other SDK is as it was.
Two such calls that save the same bytes, one straight after the other, make one version. If both had `If-None-Match`, both are told that they won.

## Tests

`a_call_with_a_used_id_is_not_dropped_if_its_first_attempt_is_lost`, which was the expected failure, and `a_retry_that_may_be_a_new_call_succeeds_only_while_the_first_success_stands`. Planted: `s3-gives-anothers-success`.
