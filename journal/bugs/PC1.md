# PC1: a version that was erased during a download stayed in a secondary's cache

**State:** fixed

## How it showed

A model, checking the promises, erased a version during a slow download. The secondary kept nine tenths of it.

## Cause

The cache was swept once for each change of the ring's released bytes, and the download cached more after that.

## Fix

Each later checkpoint brings another sweep, at intervals that grow to a quarter of the time since the release. A follower that has cached something takes a checkpoint even if its state is unchanged.

## What else was considered

**Sweeping again only while members may hold the chunks.** A secondary cannot know for how long that is, and other caches are sources too.

## Cost

A few dozen more sweeps after a release, and then one an hour, if the ring is in use.

## Tests

The store's `what_a_download_caches_after_its_version_was_erased_is_erased_too`.
