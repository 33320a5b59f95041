# K116-memory: a slow disk took a small secondary past its memory

**State:** fixed

## How it showed

`small_secondaries_keep_to_their_memory_through_170_000_saves` reached 101.1 MB of 100 in CI. A model saw 118 MB in one run of eight, on a machine whose disk was busy.

## Cause

A secondary executed pushes however late its checkpoint was, and their nodes stayed in memory. Each ring's waiting pushes could take 8 MiB besides, whatever the budget.

## Fix

Rule X5 now holds for followers. To measure it, the secondaries' syncs were stalled for 5 s of every 15, under that test's load. Each line is one or two runs, and includes those above it.

| | the four peaks, in MB |
|---|---|
| before | 112 to 116 |
| no push begins while two checkpoints' updates are in memory, and waiting pushes follow the budget | 98 to 116 |
| running jobs count too, and a follower that is held up does not change its parent | 97 to 101 |
| the next push's own size counts, against one and a half checkpoints | 88 to 94, and one of 103 |
| the governor leaves 24 MiB for bursts, not an eighth | 84 to 94 |

The first step was a wrong guess about the size of the overshoot. A push that catches up has about 2,000 saves, which is a whole checkpoint here, and four rings began one each.

## Cost

While its disk stalls, a secondary serves an older header, and fresh reads go elsewhere. A server under 192 MiB has smaller caches.

## Tests

`a_follower_takes_no_more_saves_into_memory_until_a_late_checkpoint_is_stored`, in `reads`. The planted bug is `follower-outruns-its-checkpoints`.
