# OP24: a file's last copy in a secondary was called lost, and then evicted

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

After a restore, a file that was newer than the backups was whole in a running secondary. No member fetched it, and the cache later dropped it.

## Cause

A refill asked only members and former members.

## Fix

In a ring that has had a recovery which may have lost saves, a refill goes on to every secondary. A secondary has no part for chunks, so its reads part answers, from the cache alone.

## Cost

In such a ring, each search for a chunk that is really lost asks every secondary too. The bytes are checked by their hash, so a lying one costs only time.

## What is left

A cache does not know that it has a last copy, so it can still evict it before the recovery has fetched it.

## Tests

`a_restore_keeps_the_backups_version_with_its_labels_and_what_only_a_cache_has` in `cli/tests/cluster/lost_layout.rs`. Planted bug: `m6-no-cache-is-asked-for-a-last-copy`.
