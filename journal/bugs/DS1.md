# DS1: a retried `cp -r` saved a pipe as an empty file

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

`cp -r job /dev/stdin` met another copy into the same folder. It said "copied 2 of 2 files", and the pipe's file had no bytes. With a named pipe it hung.

## Cause

Each try at a bundle ran every job again, and each job opened its source anew.

## Fix

[A pass reads once, and opens its bundle last](../read-once-stage-last.md).

## Cost

See that entry.

## Tests

`a_pass_that_must_take_turns_says_so_and_reads_no_pipe_again` and `nothing_is_staged_while_a_source_is_being_read`, in `cli/tests/cluster/sync/passes.rs`.
