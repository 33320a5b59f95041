# KQ6: a kill before a hole was punched leaked its space

**State:** fixed

## How it showed

By reading.

## Cause

A discarded chunk was counted as a hole before the hole was punched, so the compactor never saw it as waste. A file system without holes leaked in the same way.

## Fix

A discarded chunk is waste until its hole has been punched. Like all waste, it is freed once it is a third of its pack.

## Cost

One more write to the index for each hole. During a large collection, the compactor may rewrite a pack whose holes were about to be punched.

## Tests

`a_chunk_whose_hole_was_never_punched_is_left_to_the_compactor` in `store/src/chunks/kept/reclaim.rs`, and the planted bug `hole-counts-before-it-is-punched`.
