# CU3: one lost file kept a project's erased versions

**State:** fixed

## How it showed

A model removed the packs of one 8 MB file from all four members, and then erased 40 versions of another file in that project. Their bytes were still in the packs 70 s later.

## Cause

A version whose index is lost cannot be walked, so nothing says which chunks are its own. The sweep then left out the whole project.

## Fix

Once every server has denied the index, the sweep takes the chunks of expired and erased versions by name. See [lost bytes](../lost-bytes.md).

## Tests

`lost_bytes::dropped_versions_go_beside_a_lost_index_and_its_own_chunks_stay`, in the simulator.
