# CO35: with no quorum, a lagging secondary hid a snapshot

**State:** fixed. A model found it, testing the core.

## How it showed

A site's secondary was cut off before a snapshot was taken, and the ring then lost its quorum. `cat` and `ls` of the snapshot failed there, though two members had it and answered.

## Cause

`ask_nearby` went from one answer that lacked the snapshot straight to a fresh read.

## Fix

It reads the newest state between those (rule Q8). That is a fresh read while there is a quorum. A snapshot is still missing only on a fresh header.

## Cost

With no quorum, a missing snapshot is reported up to 3 s later. A refusal takes one more read.

## Tests

`kept::a_secondary_that_lags_does_not_hide_a_snapshot_while_there_is_no_quorum`. Planted: `n3-a-lagging-server-hides-a-snapshot`.
