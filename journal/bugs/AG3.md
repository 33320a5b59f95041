# AG3: a secondary that misses a split erases its cached content

**State:** open

## How it showed

A model found it. A secondary was stopped for 20 s while a ring split, in which one version had expired. Its site was then cut off, and could read none of the 100 unchanged files that it had cached. It breaks P152 and P21.

## Cause

`take_header` in `reads/src/mirror/caching.rs` makes a checkpoint as soon as the epoch differs, when the fill has only begun. `CacheSweep::run` goes by that checkpoint, and `held_contents` passes over missing nodes. So live chunks are taken for erased ones.

## Fix

None has been tried. A missing node is no proof that a version is gone, so a sweep should go only by a whole state.

## Tests

`audit/bugs/AG3.py`, which is expected to fail.
