# OP13: the upper half of a dropped split was never set aside

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

A ring was recovered from a member that had missed its split. The others came back, and set aside only the lower half's saves. `recover` waited for the child ring, and the catalog refused to remove its members.

## Cause

The child ring's replica only stopped voting. Its announcement stayed in the catalog, where it counted as a seat, and as a ring that a reconciliation must read.

## Fix

Once a second, a server looks for child rings that an ancestor's epoch chain or an announcement displaces, and sets their saves aside. The chain shows where the histories part. A server that has no replica of the recovered ring sets all versions aside.
Under ruleset 2, `Directory::committees` leaves a displaced ring out, which serves both `remove` and the balancer. A reconciliation and `status` leave it out too.

The replica keeps its state. Deleting it was rejected: anyone can announce an order whose era never begins, and the recovered ring may need the content of its upper keys (rule M3).
So the store marks each state that it has copied out. Otherwise each start would bring back a folder that the operator had deleted.

## Cost

The child ring's data stays on its servers until they are wiped.

## Tests

`the_saves_of_a_child_ring_are_set_aside_if_a_recovery_drops_its_split` in `sim/tests/seats/set_aside.rs`, and `cli/tests/cluster/set_aside.rs`. Planted bug: `f6-dropped-split-is-not-set-aside`.
