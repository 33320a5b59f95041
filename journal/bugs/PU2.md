# PU2: after `gzip` in a mount, Keel deleted the source before it had the result

**State:** fixed

**Found by:** a model, trying other stores' bug reports on Keel.

## How it showed

For a moment the folder had only an empty `FILE.gz`. If the journal was lost then, only the history had the bytes.

## Cause

A removal was sent at once, whatever had been closed before it.

## Fix

That of [PU1](PU1.md). If a power cut takes the result's bytes from the journal, the removal is given up, with a notice.

## Cost

At a full quota, a removal in the mount waits behind the refused file, and so makes no room. `keel rm` does.

## Tests

`mount/src/tests/order.rs`, and `a_refused_file_keeps_its_source_and_its_marker_back_through_a_kill_until_it_is_skipped` in `cli/tests/cluster/mounted.rs`.
