# KC4: whoever had one ring's keys could crash every server that copied that ring

**State:** fixed

## How it showed

A thief certified a map in which one node had two parents. Each server that copied it panicked, and so stopped serving all its other rings too.

## Cause

A state transfer trusted a certified map to be a tree. So do the garbage collector, which would list a shared node once for each path to it, and the code that edits a map, which panics on keys that are out of order.

## Fix

The transfer is the only way in for a map that a server has not computed itself, so it checks each node against its place (`proof/src/map/place.rs`): its level, its section, the order of its keys, and the bounds that its ancestors set.
No leaf fits two places. Levels and serial numbers must also leave room to grow. A source that offers any other map is blamed and dropped.

A subtree that the server holds already is skipped, but for the paths to its first and last leaf. Without those, a thief could list held subtrees twice, and double the map's walk with each copy.

The values in a forged map are not checked. Whether some value can make execution panic was not examined. A forged map may also be as large as the thief likes.

## Cost

A copy on top of an older state reads two more paths from its own disk for each subtree that it skips, which is up to about five times the reads by arithmetic. It fetches no more. Not measured.

## Tests

`a_forged_map_crashes_no_member_though_a_node_has_two_parents` and `a_map_is_copied_only_if_it_is_a_tree_even_where_its_nodes_are_held_already` in `sim/tests/seats/stolen_ring.rs`.
`every_node_fits_its_place` in `proof/src/map/tests.rs` shows that honest maps pass. The planted bugs begin with `stolen-ring-crashes-copiers-`.
