# H3a: a liar that says it is fenced gets working rings into a recovery's plan

**State:** open

## How it showed

One member reported itself fenced, though no fence had been signed. `recover` planned its rings, which were saving, and spoke of a recovery that was not finished.
Promise P87 says that it leaves a working ring alone. If the operator agrees, those rings stop until the orders are signed. No save is lost.

## Cause

Since [H3](H3.md), one member's word that it is fenced puts a ring in the plan, and nothing proves that word.

## Fix

None yet. Asking for f+1 such members would bring H3 back, in which only one is fenced. Left to try: a member keeps the signed fence in its vote log, and shows it in its report.
It would have to do so for a fence that a handover carries into the next epoch too (rule F2).

## Cost

None.

## Tests

`a_liar_that_says_it_is_fenced_gets_no_working_ring_recovered` in `sim/tests/seats/successors.rs`, which is expected to fail.
