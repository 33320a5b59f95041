# KC1a: an exhausted member filled its disk whenever it came to lead

**State:** fixed

## How it showed

Two of four members had under a quarter of their reserve left, and a user kept saving small files. The ring changed views again and again, and one of the two disks overflowed.

## Cause

The fix for [KC1](KC1.md) kept such a member from executing other leaders' blocks. It still pooled the saves that members relayed, and stored them all once it led.

## Fix

An exhausted member takes no content into its pool.

## Cost

While more than f members are exhausted, no small file is saved, and the attempts cause view changes. Deletes get through, and the ring saves again once it has collected. What a member pooled before its disk was exhausted is still stored, once.

## Tests

`a_ring_deletes_while_too_many_members_have_no_space_for_small_files` in `sim/tests/seats/full_disks.rs`, and the planted bug `full-disk-pools-small-files`.
