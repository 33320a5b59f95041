# GW4: in an outage a bulk delete got 200

**State:** fixed

## How it showed

A model, testing the gateway, stopped the servers and called s3fs's `rm`. It returned normally, and the file stayed.

## Cause

`DeleteObjects` put `ServiceUnavailable` and `InternalError` among the errors of single keys, in a reply of 200. No SDK retries those, and s3fs does not read them.

## Fix

If any key's failure is not final, the whole call gets it. Each key has its own token, so the retry deletes none twice.

## Cost

In such a reply the caller is not told which keys were deleted.

## Tests

`s3::a_bulk_delete_whose_outcome_is_unknown_is_a_503` in `cli/tests/cluster`. Planted: `s3-hides-an-outage-in-a-success`.
