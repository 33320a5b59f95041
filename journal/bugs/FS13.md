# FS13: `ok-to-stop` counted a member whose disk was so slow that the ring then stalled

**State:** fixed

## How it showed

A model, trying to break the servers' fixes, made each sync of one member take 4 s. `ok-to-stop` let another be stopped, and requests then timed out.

## Cause

A disk counted as stalled only while one write had been under way for 20 s.

## Fix

It also counts as stalled once the log's syncs have each taken over a second, for 9 s and at least three in a row. One quick sync ends that.

A bound of 2 s was weighed. With syncs of 1.9 s no request failed, but a save took up to 31 s.

## Cost

Two readings of the clock for each sync of the log, which was not timed. A disk that overload makes this slow is reported too.

## Tests

`a_disk_counts_as_stalled_while_the_logs_syncs_are_often_slow` in `store/src/shared.rs`. Planted: `a-slow-disk-counts-as-sound`.
