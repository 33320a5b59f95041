# KH4a: a recovery passed over a ring that saved only with a named liar's votes

**State:** fixed

## How it showed

Storm 771017 of `--faults disasters`, with f = 2. One member was lost, one lied, and one had an empty disk. The operator named the first two, and `recover` succeeded without fencing anything.
The ring then spent over a minute on a handover, while the empty member kept asking for a new key, and saves did not resume in time. That breaks promise P86. No save was lost.

## Cause

To judge whether a ring has a quorum without the named members, the plan counted every member that answers. One that has lost its key answers, but cannot vote until a quorum gives it a new key.

## Fix

Only survivors count, which are the members that show their keys. Why the handover was so slow with the liar in its quorum was not looked into.

## Cost

A ring with a named member may be recovered when a new key, a moment later, would have done. A liar can bring that about by denying its key, but only in a ring that has a named member and needs the liar for a quorum.

## Tests

`a_ring_whose_quorum_needs_a_named_member_in_place_of_a_keyless_one_is_recovered` in `sim/tests/seats/successors.rs`. Planted bug: `recovery-counts-on-a-keyless-member`. The storm now passes.
