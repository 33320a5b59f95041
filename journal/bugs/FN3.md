# FN3: in a job, s3fs ignores the gateway that the job names, and silently reads other bytes

**State:** narrowed

## How it showed

A model found it, testing the fix of [CL6](CL6.md). A step of a job set the variables that `keel s3 --at` printed, and s3fs read the present.

## Cause

`keel run` always set `FSSPEC_S3_ENDPOINT_URL`, which s3fs prefers.

## Fix

The variable is removed, so s3fs follows `AWS_ENDPOINT_URL`. It is set only if fsspec's configuration has an `endpoint_url`, which would send the job's files elsewhere.

With such a configuration the bug still shows. s3fs then ignores `AWS_ENDPOINT_URL` outside a job too. `keel s3` does not print the variable, since that would break every use of `client_kwargs`.

## Cost

`keel run` reads fsspec's files of configuration.

## Tests

`cli/cluster/jobs::s3fs_follows_the_jobs_own_endpoint_unless_its_configuration_has_another`. Planted: `job-always-overrides-s3fs`.
`audit/bugs/FN3.sh` shows what is left.
