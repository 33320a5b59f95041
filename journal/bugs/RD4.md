# RD4: a few large uploads take a small primary past its memory

**State:** open

## How it showed

A model found it. Four primaries had 128 MiB and 60,000 small files. Four users then saved eight files of 9 MB each, and the peak rose from about 109 MiB to between 152 and 159. P170 and P744 allow 141. It widens [K73](K73.md).

## Cause

`Shares::of` in `server/src/memory.rs` lets a primary's shares add up to more than the limit, and counts on shrinking the caches, which held only 5 MiB. What grew is probably the frames and queues, which have floors of 12 and 16 MiB. That was not traced.

## Fix

None has been tried. Bulk content could be admitted only while memory is under the limit.

## Tests

`audit/bugs/RD4.sh`, which is expected to fail.
