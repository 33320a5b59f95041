# CN1: a folder was never saved if one file took over six minutes to read

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

The large file was read seven times. The command then exited with 4, and had saved nothing.

## Cause

The small files had opened the bundle, which ends after five idle minutes. Each new try read everything again, and so was as slow.

## Fix

[A pass reads once, and opens its bundle last](../read-once-stage-last.md).

## Cost

See that entry.

## Tests

`nothing_is_staged_while_a_source_is_being_read`, in `cli/tests/cluster/sync/passes.rs`.
