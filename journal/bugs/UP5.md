# UP5: the collector deleted a live version's chunks while its index was away

**State:** fixed

## How it showed

A model saved a log, and saved it again with a longer end. It moved the pack with the second index away at all four members, and erased the first version. After 300 s the 8 MB that both share had left every member.
With all packs back, the file was lost. No release had this.

## Cause

The fix of [CU3](CU3.md) took a dropped version's chunks once every server had denied the missing index, which may list the same chunks.

## Fix

That fix is taken back. See [lost bytes](../lost-bytes.md).

## Tests

`lost_bytes::an_erasure_takes_no_chunk_that_a_lost_index_may_list_until_that_version_is_erased`, in the simulator.
