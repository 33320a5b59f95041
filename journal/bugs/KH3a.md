# KH3a: a liar that says it is fenced gets working rings into a recovery's plan

**State:** fixed

## How it showed

One member reported itself fenced, though no fence had been signed. `recover` planned its rings, which were saving, and spoke of a recovery that was not finished.
Promise P87 says that it leaves a working ring alone. If the operator agrees, those rings stop until the orders are signed. No save is lost.

## Cause

Since [KH3](KH3.md), one member's word that it is fenced puts a ring in the plan, and nothing proves that word.

## Fix

A member keeps the order that fenced it in its vote log, and shows it in its report, also in the epoch that a handover carries the fence into (rule F2). Only such a member puts a working ring in the plan.
Asking for f+1 fenced members was rejected, since it would bring KH3 back.

A liar can still show a fence that the administrators signed for this epoch and never sent. It could as well have sent it.

## Cost

The vote log keeps one order for each epoch in which the server was fenced, for good. Reports have a new field.

## Tests

`a_liar_that_says_it_is_fenced_gets_no_working_ring_recovered` in `sim/tests/seats/successors.rs`. The planted bug is `recovery-believes-a-claimed-fence`.
