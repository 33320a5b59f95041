# CL6: a job under `keel run` sent its files to another store

**State:** fixed

## How it showed

A model found it, testing the clients. With `RCLONE_S3_ENDPOINT`, `FSSPEC_S3_ENDPOINT_URL` or `RCLONE_HTTP_PROXY` left in the shell, the other host got a private project's names and plain bytes.

## Cause

`with_gateway` removed only two variables, and these tools prefer their own to those that it set.

## Fix

`with_gateway` gives the gateway's address to every known endpoint variable that is set. Removing them would send some tools to Amazon. It always sets s3fs's, and `AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=false`, since files of configuration can hold those two settings. It removes the proxies that ignore `no_proxy`, and rclone's variables that override the remote's key, or let it create a bucket.

The lists cover Amazon's tools, rclone, s3fs, obstore, s5cmd, GDAL and TensorFlow. Only rclone and s3fs were run. A job can still name another host itself.

## Cost

A job that gives s3fs another store through `client_kwargs` must use the argument `endpoint_url` instead.

## Tests

`no_variable_of_the_shell_leads_a_jobs_tools_to_another_host` in `cli/tests/cluster/jobs.rs`. Planted: `job-keeps-another-endpoint`.
