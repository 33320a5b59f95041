# KF1e: XML that is too long is answered as the gateway's own failure

**State:** fixed

## How it showed

While [KF1c](KF1c.md) was attacked, a bulk delete was padded to one byte over 8 MiB. It got 500, "the gateway failed; try again", instead of 400 `MaxMessageLengthExceeded`. Nothing was applied. It did the same before the fixes of KF1a to KF1c.

## Cause

By reading: for a body that is a stream, s3s reports its limit with another type of error than the one that it then looks for.

## Fix

XML whose length is over the limit gets 400 `MaxMessageLengthExceeded` before it is read (`s3/src/front/supported.rs`).

s3s also made a 500 of every other failure to read XML, such as a body that breaks off or takes over a minute. The gateway now notes why the reading failed, and answers as for an object's body: `IncompleteBody`,
`RequestTimeout` or `SignatureDoesNotMatch` (`ReadFailure` in `s3/src/front/xml_limit.rs`). A retry gets 503 in each case, since it cannot cancel its call.

Another 24 odd requests, with bad parameters, headers and names, got no 500.

## Cost

None.

## Tests

`xml_that_is_too_long_is_refused_for_that_reason` and `xml_that_breaks_off_is_refused_for_that_reason` in `cli/tests/cluster/s3.rs`. No test waits for the minute.
Planted: `s3-blames-itself-for-long-xml`, `s3-blames-itself-for-unread-xml`, `s3-fails-a-call-for-unread-xml`.
