# KF8: a bulk delete said that a live bucket was gone

**State:** fixed

## How it showed

After a bucket was made anew elsewhere, a bulk delete answered 200, with `NoSuchBucket` for each key.

## Cause

The gateway used the old project's id, and the errors were hidden in a success, where neither it nor an SDK retries.

## Fix

The one fix for reused names is in `client/src/handle/names.rs`, which the commands and both gateways go through. It notices the new project within 4 s, or at once if it was made with the
gateway's profile. Before that, `NoSuchBucket` for a key fails the whole request, which the gateway turns into a 503 if the name has a new project.

## Cost

None beyond that of [KE5](KE5.md).

## Tests

`s3::a_gateway_follows_a_bucket_that_its_user_has_made_anew` in `cli/tests/cluster`. Planted: `s3-hides-a-missing-bucket-in-a-success`.

## Attacked

No way round it was found by reading.
