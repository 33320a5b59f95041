# F1e: XML that is too long is answered as the gateway's own failure

**State:** open

## How it showed

While [F1c](F1c.md) was attacked, a bulk delete was padded to one byte over 8 MiB. It got 500, "the gateway failed; try again", instead of 400 `MaxMessageLengthExceeded`. Nothing was applied. It did the same before the fixes of F1a to F1c.

## Cause

By reading: for a body that is a stream, s3s reports its limit with another type of error than the one that it then looks for.

## What would fix it

The gateway could refuse XML whose length is over the limit before s3s reads it, with 503 for a retry. It has not been tried, since it was found after the last fixes had been checked.

## Tests

`xml_that_is_too_long_is_refused_for_that_reason` in `cli/tests/cluster/s3.rs` is expected to fail.
