# B12: a lying leader made each member hold 500 MB for every ring that it led

**State:** fixed

## How it showed

A leader of three rings sent one member 27 proposals with no parent and two million empty contents each. Two minutes later that member still held 1,562 MB, for 216 MB on the wire.

## Cause

Orphans were counted by their size on the wire, and bounded for each ring. Blocks that were executed on a leader's word alone were bounded for each ring and view.

## Fix

- A server's orphans may take 256 MiB together, by the estimate of memory that the mailboxes use. The peer that has sent the most loses one first ([B12a](B12a.md)), so a liar pushes out its own blocks.
- Each leader has 128 MiB of executed blocks that no quorum had voted for, over all its rings and views. A view may always have 1 MiB, so that one ring which cannot commit does not stop its leader's others.
- A message that is kept for the next epoch is measured in memory too.

Refusing a block with more contents than entries was not needed, and would have closed only one of the ways in which a block grows.

What still grows with the rings that a liar sits in: that 1 MiB and the one block that passes it, the blocks of one job on a worker, and 4 MiB of messages for the next epoch.

## Cost

Each block that arrives is walked once more. When several rings catch up at once on small saves, some of their blocks may be dropped and fetched again. Neither was measured.

## Tests

`a_leader_cannot_fill_a_members_memory_with_orphans` in `sim/tests/seats/orphans_memory.rs`, `a_leader_that_has_filled_its_share_of_memory_gets_little_more_in_a_later_view` in `consensus/tests/member/hostile.rs`, and
`the_rings_with_the_most_orphans_give_them_up_so_that_all_fit_in_one_bound` in `consensus/src/blocks/orphans.rs`. Planted bugs: `orphans-bounded-for-each-ring-alone` and `blocks-bounded-for-each-view-alone`.
