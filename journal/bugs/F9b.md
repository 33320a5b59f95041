# F9b: a creation whose gateway stopped can apply twice

**State:** open

## How it showed

By reading. A gateway creates a bucket, and stops. Someone deletes the bucket. The call's retry creates it again, empty.

## Cause

The new project's ring notes the call only after the creation, in a request of its own.

## Fix

None yet. The creation itself would have to carry the call's token, which changes the catalog's record of a project.

## Cost

None.

## Tests

`s3::a_creation_whose_gateway_stopped_before_it_was_noted_applies_once` in `cli/tests/cluster` is expected to fail.
