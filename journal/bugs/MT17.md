# MT17: each line appended to a large log counted the whole log against the quota

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

21 short lines on a log of 9 MB filled a quota of 200 MB.

## Cause

Above 8 MiB the mount joins old chunks with new ones, and a join carried no proof of the start that both versions share (rule W20).

## Fix

The mount's join makes that proof, as a plain upload does: `stage_changed`.

## Cost

One read at the user's site for each such save. The indexes that it needs are at hand.

## Tests

`a_line_that_is_appended_to_a_large_log_counts_only_its_new_chunks` in `cli/tests/cluster/mounted.rs`, in a plain project and a private one, with a planted bug.
