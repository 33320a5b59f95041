# Content folders, and a cache that lasts

**Decided:** the data folder remembers each content folder, and the store does not open without them all. The compactor moves content. A secondary keeps its cache, and sweeps it when a ring drops content.
**Status:** holds. **Code:** `store/src/content_folders.rs`, `store/src/chunks/{kept/reclaim,cache,cache_sweep}.rs`.

## Folders

One folder held 10 GB that want an SSD, and 10 TB that cannot afford one.

An unmounted disk looks like an empty one. Refilling it by itself would pour terabytes onto the root disk, so the start fails, and the operator gives the disk up by deleting one file.

Moving whole packs by copy and rename would be quicker than rewriting them. But it needs its own argument for crashes, and must keep holes. The compactor already moves chunks safely, so a folder that is no longer named just makes its packs victims.
The test cuts the power before each sync, and keeps or drops bytes, names and the index separately. That is a model of a file system, and not a real one.

Disks can be lost, restored or brought back one by one, so consecutive numbers could name two packs. We first thought of putting the folder's id in the number, but an old index could still meet a reused one. So each has 24 random bits.

We nearly missed that the systemd unit makes every other path read-only.

## The cache

A restart used to empty the cache, which was also all that ever removed erased content from it.

Erasing by the blocks that a secondary follows fails twice: it may skip blocks by a copy, and it may lack the index that lists a file's chunks. So it marks what the current state reaches, and erases the rest.
That errs towards fetching again. A chunk that is cached without its index goes at the next sweep. That may be common where a crowded ring's reads are spread over several secondaries, which we did not measure.
