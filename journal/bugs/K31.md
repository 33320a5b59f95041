# K31: a primary's memory had no bound while its checkpoints were late

**State:** fixed

## How it showed

The documents admitted it, after a primary had reached 2.85 GiB. That this was the cause there is not proven. In the tests, a member whose checkpoint is stalled went on executing updates.

## Cause

New nodes of the map stay in memory until a checkpoint has stored them, and nothing slowed a ring meanwhile. Also, each ring of a checkpoint was paced as if it were the only one, so the pauses could come to 2 s for each ring.

## Fix

Rule X5. Once 400,000 updates have become final during one checkpoint, the server proposes and executes only empty blocks until that is stored, and says so in its log. A heavy update counts as several. The rings of a checkpoint share one pace. At first the rule also dropped blocks that the member had voted for ([K31a](K31a.md)).

## Cost

Such a member falls behind, and such a leader is replaced. If more than f members wait, the ring saves nothing until their disks have caught up.
The bound is high, so that no sound disk meets it: two checkpoints' updates, at a few kB each, may still take a GiB or two. Neither that nor the shared pace was measured on real servers, and the pace has no test.

## Tests

In `sim/tests/seats/full_disks.rs`, with a bound of 50: `a_member_executes_only_so_much_while_its_checkpoint_is_late` and `a_ring_waits_while_all_its_checkpoints_are_late`. The storms of full disks stall checkpoints too. The planted bugs begin with `x5-`.
