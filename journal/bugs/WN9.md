# WN9: `rclone rmdirs` removed a project that `keel` created

**State:** fixed

## How it showed

A model, reading the manual for warnings that admit harm, found it. The project had no files just then. Its name became free for anyone.

## Cause

`DeleteBucket` removed any empty project.

## Fix

It removes only a project whose claim has the token of an S3 call. Any other gets `BucketNotEmpty`, as one with a snapshot does, and a message that names `keel project rm`. `AccessDenied` was tried first, but a retry that is denied must get 503.

## Cost

`aws s3 rb` no longer removes such a project.

## Tests

`s3_deletes_no_project_that_it_did_not_create`. Planted: `s3-deletes-any-empty-project`. Two tests of retries now create their bucket through S3, and two of tools end with `keel project rm`.
