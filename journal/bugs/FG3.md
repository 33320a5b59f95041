# FG3: a request that a proxy sent again applied twice

**State:** fixed. [XC2b](XC2b.md) has the second half of the fix.

## How it showed

A model, trying to break the fixes of the gateway, found it. pyarrow's delete was sent again, and deleted a newer save.

## Cause

[XC2](XC2.md)'s fix takes a second first attempt for a new call, for every SDK but six.

## Fix

That now holds only for the SDK for C++, which alone is known to repeat ids. The two older tests are as they were.
For that SDK it stays open, as XC2b. A resent request has the same signature, but so have two workers within one second. Both could only get 503, which would fail plain use to guard against a rare fault.

## Cost

None.

## Tests

`s3::a_retry_does_not_apply_again_in_a_new_bucket_of_the_same_name`.
