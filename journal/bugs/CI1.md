# CI1: the model of S3 sometimes found answers that no order explains

**State:** fixed

## How it showed

A model, running CI and then 48 seeds on a busy machine, saw `test_every_operation_is_linearizable_under_retries_kills_splits_and_moves` fail in two ways.

1. `ListParts` said `NoSuchUpload` of an upload that the model still had. The record was not kept.
2. `ListObjectVersions` listed the old versions of a bucket that had just been deleted.
3. In one of 44 more seeds, the retry of an `UploadPartCopy` got the ETag of another call's part.

## Cause

**The first was the checker's mistake.** A copy of the test with more uploads and more killed clients showed it in 2 of its first 4 runs. In both, a client was killed during a completion, which applied. `ListParts` rightly found no upload.
Later another call completed it with the same parts, and rightly got that version's id. The checker let a write whose answer was lost take only an id that no other write was given. So it could not place the killed completion.

**The second was the gateway's.** `shows_history` asks whether the name's claim has an S3 call's token. After the catalog has removed a project, its ring still answers for a moment. The name's latest version is then a delete, which has no token. So the bucket passed for one that `keel` made.

**So was the third.** A retry took a part for its own if that had the time of its call's effect. Two parts of one block have the same time.

## Fix

1. A completion whose answer was lost takes the id that the same completion was given, if there is one, and no other. The test's workload, limits and seeds are as they were.
2. If a fresh read shows no claim of this project, the answer is `NoSuchBucket`.
3. A part is labelled with its call's token, and a retry gets an ETag only from a part that has its own.

In that record the owner also got `AccessDenied` while another request was still creating the bucket. The bucket did not exist yet, and the model has always allowed either code for that.

## Cost

A part has 79 more bytes of metadata.

## Tests

`test_an_upload_is_gone_before_its_completion_only_if_the_same_one_lost_its_answer` in `s3/tests/test_model_checker.py` has the true record and four false ones. `s3::history::a_bucket_shows_no_history_while_it_is_being_deleted` in `cli/tests/cluster` stops a removal at that moment. `s3::the_retry_of_a_copied_part_never_gets_the_etag_of_another` shows the third. Planted: `s3-shows-the-history-of-a-deleted-bucket`.

## What else was weighed

The report's part had the ETag of the object's latest version, which pointed at copies of an object onto itself. Nothing was wrong there.
