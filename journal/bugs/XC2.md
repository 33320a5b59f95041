# XC2: the gateway said 200 to writes of forked pyarrow workers, and dropped them

**State:** fixed. The two cases that this fix left are [XC2a](XC2a.md) and [XC2b](XC2b.md).

## How it showed

A model, testing Keel under process tools, forked workers that each copied, moved, deleted or put one key through pyarrow. Of 15 calls, 6 succeeded and changed nothing, and 2 got `NoSuchUpload`.

## Cause

A call's token came from `amz-sdk-invocation-id`, the key and a description of the write. The SDK for C++ draws ids from a generator that `fork` copies, so each worker sent the same ones. The ring answered each later call with the first one's effect.

## Fix

A call has one first attempt. Before one is tried, the ring notes it under a second token (`s3/src/bucket/shared_ids.rs`). A first attempt that finds the note begins a new call, under a random token, and notes that the id is shared.
The gateway keeps that token until it has answered the call, so the retry of a 503 applies it once. Any other retry with a shared id gets 503. Creating and deleting a bucket follow the same rule.
Completing an upload needs none, since all completions with the same parts share one answer anyway. No format or rule of the ring changed.

SDKs that cannot repeat an id skip all this. Otherwise the fix would have made a write of boto3 or rclone apply twice whenever a proxy, or Go's HTTP client, sent its first attempt again.

## What is left

Let the second call's first attempt be lost before the ring or the retry's gateway hears of it. The gateway then sees `attempt=1`, which it answers, and `attempt=2`. Those are the very requests of one call whose answer was lost, so it gives the first answer.
Applying the second would break every true retry. From the third call on, such a retry gets 503. This is the known issue XC2a.

## Cost

Each write of an SDK that may repeat ids takes one more request to the ring, before its own. So a small write of pyarrow takes about twice as long. If a proxy repeats such an SDK's first attempt, it applies twice, as in S3. That is the known issue XC2b.
If the answer to a call with a shared id is lost, its caller gets an error though the write applied.

## Tests

The four in `cli/tests/cluster/s3/shared_ids.rs`. Planted: `s3-takes-a-new-call-for-a-retry`, `s3-guesses-the-call-of-a-retry`, `s3-forgets-an-unanswered-first-attempt`.
Two older tests send a first attempt twice, and now name boto3 as their SDK. They assert what they did.

## What else was weighed

- Adding `x-amz-date` or the connection to the token: a retry changes both, and two workers may sign within one second.
- Numbering the calls of one id in the ring: the n-th worker needs n requests, and notes that expire leave gaps.
- A flag that has the ring note the first attempt with the write. That saves the extra request, but needs a new ruleset, and misses a first attempt that fails at the gateway.
