# KF9: a retry with a damaged body was told that its call had failed, and another attempt applied

**State:** fixed

## How it showed

The retry of a `PutObject` got `400 BadDigest`. The first attempt then arrived, and was saved.

## Cause

A call's token is made from its body, so a retry without a sound body can neither cancel the call nor find its effect.

## Fix

Such a retry gets 503, which means "not known", with the reason in its message. A first attempt still gets its 4xx.

## Cost

An SDK uses up its retries before it reports a body that is always damaged, if its first attempt got no answer.

## Tests

`s3::a_retry_whose_body_is_damaged_is_not_told_that_its_call_failed` in `cli/tests/cluster`. Planted: `s3-fails-a-call-for-one-damaged-body`.
