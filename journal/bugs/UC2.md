# UC2: a full member freed nothing while its ring took small saves

**State:** fixed

## How it showed

A model found it while trying the fix of [AG6](AG6.md). One member was under a quarter of its reserve, and a colleague saved a line every 3 s. The others freed 60 MB of deleted files in 15 s, and that member none in three minutes. This broke promise P42.

## Cause

The member refuses each block that adds a name, and so advances only by copying the state. Each copy pinned all the ring's content until a checkpoint 20 s later by the ring's time. Only the next copy got it that far, and that pinned everything again.

## Fix

A copy's pin is needed only until the collector goes by the copied state. The 20 s are for blocks that others may still fetch, whose pins are apart. So a member without room ends the pin as soon as its chunks part is told of that very header, and collects.

Leaving the pin out of a copy that fetches no content was rejected. The copied state may use a chunk that is garbage by the old one.

## Cost

Such a member walks its ring after each copy. A ring so large that a walk takes longer than the time between two copies still frees nothing there until the saves pause.

## Tests

`a_full_member_collects_while_its_ring_takes_small_saves` in `sim/tests/seats/full_disks.rs`, and `the_end_of_a_copy_releases_no_later_copys_pin_and_no_blocks` in `store/src/chunks/pins.rs`.
