# CL29: under `keel run`, s3cmd sent a private file to another store

**State:** fixed

## How it showed

A model found it, testing jobs, with a mock store in `~/.s3cfg`.

## Cause

s3cmd takes its host only from its file.

## Fix

`S3CMD_CONFIG` names a file in the memory of `keel run`, which has the gateway. So nothing is left behind after a kill.

## Cost

A job's s3cmd does not read `~/.s3cfg`, unless it is given `-c`.

## Tests

`s3cmd_gets_a_configuration_that_names_the_jobs_gateway`.
