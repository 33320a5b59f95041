# KF9a: a call that was told that there is no bucket applied in a later one

**State:** fixed

## How it showed

The retry of a delete got `NoSuchBucket`. The bucket was then made, and a file saved. The first attempt arrived late, and deleted that file.

## Cause

Only a project's ring remembers calls, and there was none to cancel this one in.

## Fix

A failure is reported only if the call has been cancelled. So the retry of a write to a missing bucket gets 503, which says that its outcome is not known, as a retry with a damaged body does since [KF9](KF9.md).
The late attempt can still apply, as may any call whose outcome is not known. The catalog could remember such calls, but then anyone could fill it, and every write would have to ask it.

The second half of this bug is now [KF9b](KF9b.md).

## Cost

If the first attempt got no answer, an SDK uses up its retries, and reports 503 in place of 404.

## Tests

`s3::a_call_that_may_yet_apply_in_a_later_bucket_is_not_told_that_it_failed` in `cli/tests/cluster`. Planted: `s3-fails-a-call-that-it-cannot-cancel`.

## Attacked

Two more retries were told that they had failed, although they had cancelled nothing. One got 403, since a user who may not write may not cancel either, and the late attempt deleted a file once the right was given.
The other got 400 for damaged XML. Both now get 503, and so does a retried bulk delete in which any key is denied. The gateway no longer asks whether the missing bucket was the source or the target, since its cache could change meanwhile.
So if a first attempt gets no answer, an SDK reports any denial as 503.

The tests are `s3::a_retry_that_lacks_the_right_to_cancel_its_call_...` and `s3::a_retry_whose_xml_is_damaged_...`. Planted: `s3-fails-a-call-that-it-may-not-cancel`, `s3-fails-a-call-for-damaged-xml`.
