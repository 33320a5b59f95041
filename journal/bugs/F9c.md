# F9c: the retry of a `CreateBucket` was told that it had failed, though its call applied

**State:** narrowed

## How it showed

While [F1c](F1c.md) was attacked, boto3 lost the answer to a creation. Its retry got 409 `BucketAlreadyOwnedByYou`, against P73 and P74.
By reading, a retry could also get `BucketAlreadyExists`, and a late first attempt make the bucket once the name was free. An earlier fix had written that into `docs/s3.md` as an exception, which weakened P74, and no known issue had it.

## Cause

An attempt looked for its call's claim only among removed projects. And a retry was told of a failure even if no ring had cancelled its call.

## Fix

An attempt that finds the bucket looks for its token in the name's claims, and succeeds if it is there. A retry gets a final error only if its call was cancelled or the name is invalid, and otherwise 503, as in [F9a](F9a.md). The exception is gone from the document.

## Cost

Creating a bucket that exists takes one more read of the catalog. If a first attempt gets no answer, and the name is taken by a project in which the user may not write, an SDK reports 503 in place of 409.

## Tests

`the_retry_of_a_creation_gets_its_success` and `a_creation_that_may_yet_apply_is_not_told_that_it_failed` in `cli/tests/cluster/s3.rs`. Planted: `s3-forgets-that-a-call-made-its-bucket`, `s3-fails-a-creation-that-it-cannot-cancel`.

## Still open

A call that only finishes another's creation has no token in the claim, so its retry still gets `BucketAlreadyOwnedByYou`. The ring's note of that call does not say whether it succeeded or was cancelled.
The founding of the project would have to carry the token, which changes a format, and was not tried. `the_retry_of_a_call_that_finished_a_creation_gets_its_success` is expected to fail.
