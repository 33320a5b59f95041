# US5: when a watch started, a status file could arrive before the output that it named

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

A watch began with a backlog of 3,000 frames. Its first round saved a `latest` that named a frame of the second round.

## Cause

Only the names that had a notice were held in memory. Any other was looked at again when its turn came, and sent as it was by then. Links were never held.

## Fix

A small, closed file or a link goes only with the stamp that the listing saw, and otherwise waits for the next round. So that a file which is often replaced is not put off for ever, the recent ones are read right after the listing. A name that the round had taken but could not hold, and that was written anew before the listing, waits too.

We weighed failing the whole round, as a plain sync does. A program that rewrites one old file a second would then keep a long backlog from ever being saved.

## Cost

Up to 64 MiB more memory in a round. A file that waits is one that "is being rewritten", so it holds nothing back. Where no notices come, as from another machine over NFS, a scan is still one reading and not [one moment](../one-moment.md).

## Tests

`nor_does_it_when_a_watch_starts_with_a_backlog`, in `cli/tests/cluster/sync/live.rs`, and `test_no_saved_state_has_a_marker_without_its_output`.
