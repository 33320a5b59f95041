# LS2: `keel cp -` with a closed input saved an empty file

**State:** fixed. A model found it.

## Cause

Rust's runtime opens `/dev/null` on a closed descriptor before `main`. Opening it for writing only would not help, since Rust's `stdin` takes `EBADF` for the end.

## Fix

A constructor notes closed streams before the runtime starts. `cp -` fails on a closed input, and `cat` on a closed output. A socket then stands in for the input, so that `/dev/stdin` fails too (NC14).

## Test

`a_path_or_time_or_stream_that_could_mean_something_else_changes_nothing`, in `cli/tests/cluster/typed.rs`.
