# OP42: `keel admin --key A rotate --key B` signed without key A

**State:** fixed. A model found it, writing a test of the operator's tools.

## How it showed

The command waited for signatures that it had been given.

## Cause

`--key` is a global option, and clap keeps only the values of the last subcommand that has any. It is the only global option that may be repeated.

## Fix

`Signing::gather_keys` parses the arguments again, with one `--key` for each level, and takes them all. The help is unchanged.

## Tests

`keys_sign_whether_they_stand_before_the_job_or_after_it`, in `cli/tests/cluster/orders.rs`.
