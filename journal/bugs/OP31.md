# OP31: once one version's bytes were lost, no drain succeeded

**State:** fixed

## Cause

`drain` and `remove` waited until 2f+1 members lacked nothing, though the leaver had nothing to give them.

## Fix

They pass over bytes that every present and former member denies (rule M7). See [lost bytes](../lost-bytes.md).

## Tests

`lost_bytes::a_drain_passes_over_lost_bytes_only_while_the_leaver_denies_them`, in the simulator. Planted: `m7-silence-counts-as-a-denial`.
