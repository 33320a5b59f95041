# FS9: after a secondary's restart, an erased version stayed in its cache

**State:** fixed

## How it showed

A model, trying to break the fix of [PC1](PC1.md), restarted the secondary before its next sweep. The ring took no further save, and 90 s later the cache still had most of the file.

## Cause

A sweep needs a checkpoint of this life. A follower took one only if its root had changed or it had cached something, and a restart forgets the latter.

## Fix

A follower always takes its first checkpoint.

The tester also read that a sweep covered only what had reached the cache when its checkpoint was asked for, and not what was still queued. The writing thread now marks that place. PC1's test had shown this race, and had wrongly been mended by taking checkpoints until the bytes went. It takes one again.

## What else was considered

**Sweeping by the checkpoint that the start found.** The cache may have chunks of later versions, which that would erase.

## Cost

One checkpoint without new nodes each time that a server begins to follow a ring.

## Tests

`a_restarted_secondary_takes_a_checkpoint_though_its_ring_is_idle`, in the reads crate.
