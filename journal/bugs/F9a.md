# F9a: a call that was told that there is no bucket applied in a later one

**State:** fixed

## How it showed

The retry of a delete got `NoSuchBucket`. The bucket was then made, and a file saved. The first attempt arrived late, and deleted that file.

## Cause

Only a project's ring remembers calls, and there was none to cancel this one in.

## Fix

A failure is reported only if the call has been cancelled. So the retry of a write to a missing bucket gets 503, which says that its outcome is not known, as a retry with a damaged body does since [F9](F9.md).
The late attempt can still apply, as may any call whose outcome is not known. The catalog could remember such calls, but then anyone could fill it, and every write would have to ask it.

The second half of this bug is now [F9b](F9b.md).

## Cost

If the first attempt got no answer, an SDK uses up its retries, and reports 503 in place of 404.

## Tests

`s3::a_call_that_may_yet_apply_in_a_later_bucket_is_not_told_that_it_failed` in `cli/tests/cluster`. Planted: `s3-fails-a-call-that-it-cannot-cancel`.
