# H13g: a move that was ordered before a recovery seated a named liar, and stopped a ring

**State:** open

## How it showed

Storm 5010348 of the disasters, at f = 2, fails "saves resume", against promise P86. The operator named two liars and a lost member. `recover` brought back the catalog and ended well, but by then rings 1 and 2 had stopped.
They stay stopped until the command is run again, which mends them. No save is lost, and no answer is wrong.

## Cause

It looks like [H13f](H13f.md), but no handover was withheld. An earlier move had yet to give an honest member's seat to one of the liars. Each of the two rings had five honest members of seven and was saving, so the plan rightly left it alone.
Then the liar asked for its seat (rule M1), and the rings handed over. That left four honest members, who are no quorum.

A move's order stays valid until it expires or the ring's seating changes, and the joiner chooses when to use it. `--lost` tells a ring nothing unless that ring is recovered, and a survey does not show the moves that are pending.

## Fix

None. Planning again at the end of the command would mend this storm: with the recovery repeated, it ends clean. But the liar need only ask a little later, as it does in the test, so that was not kept.

Recovering every ring that a named server might join would fence rings that work, against P87. Nor can a ring refuse a handover whose next members seem too few, since the liar takes part until it has its seat.

Left to try: an order that withdraws a ring's earlier moves, which `recover` would send to each ring that it leaves alone. That needs a new command and new replicated state.

## Cost

The ring saves nothing until an operator runs `recover` again.

## Tests

In `sim/tests/seats/recoveries.rs`: the expected failure `a_move_that_was_ordered_before_a_recovery_does_not_stop_the_ring_after_it`, and `a_second_recovery_mends_a_ring_that_has_seated_a_named_joiner`.
