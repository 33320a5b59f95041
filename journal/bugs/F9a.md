# F9a: a call that was told that there is no bucket applies in a later one

**State:** open

## How it showed

The retry of a delete gets `NoSuchBucket`. The bucket is then made, and a file saved. The first attempt arrives late, and deletes that file.

## Cause

Only a project's ring remembers calls, and there was none to cancel this one in. Likewise nothing remembers a `CreateBucket` whose gateway stopped just after the creation, until its retry arrives.

## Fix

None yet. Refusing requests that were signed before the project was created would shut out any client whose clock is behind. The catalog could remember such calls, which needs a new kind of request there.

## Cost

None.

## Tests

`s3::a_call_that_was_told_that_there_is_no_bucket_does_not_apply_in_a_later_one` in `cli/tests/cluster` is expected to fail.
