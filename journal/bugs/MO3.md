# MO3: a member that was down got erased bytes, if the ring had split meanwhile

**State:** fixed

## How it showed

A model, testing the fix of [CU2](CU2.md), killed a member and saved a small file. It split the ring, and erased the file in the new half. After its restart the member had the bytes in its log and its pack.

## Cause

The save is in a block of the old ring, whose state knows nothing of the file since the split. The sender took that for "not erased".

## Fix

A sender leaves out the content of any file that is no longer in its ring's range. The new ring's own check then fetches what its state needs. The backfill asks whichever of the server's rings has the file now.

## Cost

A member that fetches the blocks from before a split lacks the other half's small files from those blocks, until the full pass that follows every split reaches them.

## Tests

`a_member_that_returns_gets_no_bytes_that_were_erased_after_a_split` in the simulator.
