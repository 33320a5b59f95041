# FN3: in a job, s3fs ignored the gateway that a step named

**State:** fixed

## How it showed

A model, trying to break the fix of [CL6](CL6.md), pasted the variables of `keel s3 --at` into a job, and read today's bytes.

## Cause

`keel run` set `FSSPEC_S3_ENDPOINT_URL`, which s3fs prefers to `AWS_ENDPOINT_URL`. A first fix set it only if fsspec's configuration had an endpoint, and so left the bug in that case.

## Fix

In that case `keel run` now turns the configured endpoint off, through `FSSPEC_S3A`, which s3fs reads last. s3fs then follows `AWS_ENDPOINT_URL`, as other tools do.

## Cost

Such a job does not get the configuration's `client_kwargs`, since they may hold the endpoint.

## Tests

`s3fs_follows_the_jobs_own_endpoint_unless_its_configuration_has_another`. The script, which runs the real s3fs, exits with 0.
