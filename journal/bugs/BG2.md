# BG2: after a large `mv -r`, every member said that it lacked content

**State:** fixed

## How it showed

A model found it on release 0.3.0, while testing large states. 400,000 files were moved during the members' audit. All four then said that they lacked the content of 539 versions, `status` exited with 8, and `ok-to-stop` refused. Nothing was lost.

## Cause

A pass kept moved contents in a set until the end of its walk. Beyond 262,144 of them it counted each further request as a missing version, so that it would not vouch for the ring. It counted a node that it could not read in the same way.

## Fix

Moved content is marked as its block arrives, and each move earns the pass steps, as an update does. The set is gone.
A pass that still falls that far behind, or cannot read its map, is *incomplete*. It reports no count and collects nothing, and the next begins within 30 s. If it has found content missing, the last count is withdrawn.

## Cost

Moves go before the walk, so the audit pauses during a large one. A member with a damaged map keeps its last count until the repair, where it used to report one missing version.

## Tests

`a_reconciliation_that_cannot_follow_the_moves_neither_collects_nor_reports_a_loss` in `sim/tests/retention.rs` lowers the bound to four. The planted bug is `pass-takes-unknown-for-lacking`. The unreadable node has no test of its own.
