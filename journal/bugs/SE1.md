# SE1: a secondary that restarts as keeper never fetches the map

**State:** fixed.

## How it showed

A model that tested [the new caches](../a-secondary-is-a-cache.md) found it. A site's second secondary served one read, and later restarted as the only one. It then held 90 kB of the map, and took that for all. The site could list nothing while cut off, and a recovery from older backups kept none of 3,001 files.

## Cause

A fill after a skip goes below no node that the earlier state had. That was a late saving of work. But a start takes any stored state with a root for a keeper's, and so does a split.

## Fix

A fill relies on an earlier state only once another fill has ended since the start. That also covers a split, and a restart in the middle of a fill. `reads/tests/reads/caching.rs` has the test.
