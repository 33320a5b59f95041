# FS8: beside a full member, a ring saved nothing until a returning member had all content

**State:** fixed. A second model ran its script, and the ring still stalled, for another cause: see [FU4](FU4.md).

## How it showed

A model, trying to break the fix of [CO1](CO1.md), filled one member's disk while another came back over a slow link. Nothing was saved in 110 s.

## Cause

Rule R6 took a ring that certifies for one that saves. A full member votes for empty blocks.

## Fix

A heartbeat says whether its sender's disk is nearly full. While any other member says so, a transfer does not wait for the content.

## What else was considered

- **Counting the members that say they have space.** A liar could then keep us waiting. As it is, a liar can only have us vote sooner.
- **Going by the last save.** Every idle ring would count as stopped.

## Cost

One more byte for each ring in a heartbeat (messages 7). An idle primary now measures its free space as often as a busy one.

## Tests

The simulator's `a_ring_with_a_full_member_does_not_wait_for_anothers_content`.
Its first form passed without the fix: leaders were deposed until the ring had certified nothing for 3 s, and a save took 13.7 s against 1.5 s. So it now demands the vote before any save.
