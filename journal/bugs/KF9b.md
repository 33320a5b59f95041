# KF9b: a creation whose gateway stopped can apply twice

**State:** fixed

## How it showed

By reading. A gateway creates a bucket, and stops. Someone deletes the bucket. The call's retry creates it again, empty.

## Cause

The new project's ring notes the call only after the creation, in a request of its own.

## Fix

The save that claims the name has the call's token as a second label, so the two are one update. Every attempt already reads the name's history, and now looks for its own token there too.

## Cost

The catalog takes a claim with one more label, of 32 bytes. The project's record is unchanged.

## Tests

`s3::a_creation_whose_gateway_stopped_before_it_was_noted_applies_once` in `cli/tests/cluster`. Planted: `s3-claims-a-name-without-its-token`.
That test used to stand in for the first attempt with `keel project create`, which has no token, so no fix could pass it. It now kills a real gateway after its claim.
