# WN2: the next sync made the deletes that a watch had held back

**State:** fixed

## How it showed

A model, reading the manual's warnings, found it. New files had meanwhile outnumbered the old.

## Cause

The held names were only in the watch's memory.

## Fix

They are in a file beside the record, which ends in `.held`. Each sync honours them. A name is released once the two sides agree on it again. The record's own format is unchanged.

## Cost

One more synced write in a round that changes that file.

## Tests

`sync::watching::what_a_watch_has_held_back_is_held_by_the_next_sync`. Planted: `a-hold-ends-with-its-watch`.
