# CO11: a torn write of the index, at a power cut, emptied the cluster

**State:** fixed

## How it showed

A model, testing the core, stopped four primaries between a write to the index and its sync, and zeroed one sector of that write. Each set its index aside, with all its checkpoints.

## Cause

The library takes a batch with a wrong checksum for damage, even if it is the last, and was never synced.

## Fix

That of [CO9](CO9.md): the checkpoints have a file of their own, which is replaced atomically.

## Cost

Such a start still rebuilds the index.

## Tests

`a_ruined_index_is_rebuilt_from_the_packs_past_any_damage`, in the store. The planted bug is `checkpoints-go-with-the-index`.
