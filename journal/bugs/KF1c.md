# KF1c: XML that did not match its SHA-256 was answered as the gateway's own failure

**State:** fixed

## How it showed

While [KF1a](KF1a.md) was attacked, requests were sent by hand whose XML did not match its `x-amz-content-sha256`. A bulk delete, a change of versioning, the creation of a bucket and the completion of an upload
each got 500, "the gateway failed; try again". Nothing was applied, so P77 held. But the error named the wrong cause, where an object's body gets 400 `XAmzContentSHA256Mismatch`.

## Cause

s3s makes an `InternalError` of any failure to read XML, and its response does not say which failure it was.

## Fix

When s3s gives that error and the whole body has come, the gateway compares its own copy with the SHA-256 (`s3/src/front/mod.rs`). A mismatch gets 400. A retry gets 503, as for any body that is refused.
XML that stops coming got 500 until [KF1e](KF1e.md) was fixed.

## Cost

Such a body is hashed twice.

## Tests

`xml_that_does_not_match_its_sha256_is_refused_for_that_reason` in `cli/tests/cluster/s3.rs`. Planted: `s3-blames-itself-for-a-wrong-sha256`, `s3-fails-a-call-for-a-wrong-sha256`.

## Attacked

Someone else sent about 330 requests of many shapes. No sound one got the new 400, and none that was refused applied. That found [KF1e](KF1e.md).
