# KF9c: the retry of a `CreateBucket` was told that it had failed, though its call applied

**State:** fixed

## How it showed

While [KF1c](KF1c.md) was attacked, boto3 lost the answer to a creation. Its retry got 409 `BucketAlreadyOwnedByYou`, against P73 and P74.
By reading, a retry could also get `BucketAlreadyExists`, and a late first attempt make the bucket once the name was free. An earlier fix had written that into `docs/use/s3.md` as an exception, which weakened P74, and no known issue had it.

## Cause

An attempt looked for its call's claim only among removed projects. And a retry was told of a failure even if no ring had cancelled its call.

## Fix

An attempt that finds the bucket looks for its token in the name's claims, and succeeds if it is there. A retry gets a final error only if its call was cancelled or the name is invalid, and otherwise 503, as in [KF9a](KF9a.md). The exception is gone from the document.

## Cost

Creating a bucket that exists takes one more read of the catalog. If a first attempt gets no answer, and the name is taken by a project in which the user may not write, an SDK reports 503 in place of 409.

## Tests

`the_retry_of_a_creation_gets_its_success` and `a_creation_that_may_yet_apply_is_not_told_that_it_failed` in `cli/tests/cluster/s3.rs`. Planted: `s3-forgets-that-a-call-made-its-bucket`, `s3-fails-a-creation-that-it-cannot-cancel`.

## Attacked

That first fix left three holes, all older than it. A gateway that was paused after it had looked for its token made a deleted bucket again, in up to 27 of 40 tries. A call that had been cancelled got 200 once the bucket was deleted.
And of two calls that raced, both got 200, and then one's retry got 409.

Now a claim names the version of the name's record that its attempt saw before it looked for its token, so it cannot apply late. The catalog takes such a claim, unless it would replace a project.
Of calls with an id, only the one whose token is in a claim gets 200. A retry that cancels its call makes sure that the project still stood afterwards, which costs one more read, and has no test of its own.
So a call that finishes another's creation now gets `BucketAlreadyOwnedByYou`, and the bucket works. A request with an invocation id and no `amz-sdk-request` counts as a retry, so it gets the 503 on its first try.

The tests are `a_cancelled_creation_never_succeeds`, `an_attempt_that_was_held_up_...` and `every_attempt_of_a_call_that_finishes_...` in the same file, and `a_claim_that_names_a_version_replaces_no_project` in `execution/tests/execution/catalog.rs`.
Planted: `s3-takes-a-cancelled-creation-for-a-success`, `claim-applies-late`, `s3-lets-two-calls-make-one-bucket`, `claim-replaces-a-project`. The test of the pause takes the gateway's steps by hand, so none in CI pauses a real one.

A second attack did not break it. Of 124 paused gateways, none made a deleted bucket again, and of two calls that raced, one succeeded in each of 20 tries. It found [K60d](K60d.md).
