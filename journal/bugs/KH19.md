# KH19: a second administrator's recovery stranded its new members

**State:** fixed

## How it showed

Two administrators recovered one ring, and both orders were signed and sent. The servers that only the second named followed it into an epoch that led nowhere.

## Cause

Nothing but a file in one profile kept an epoch to one successor (also K3).

## Fix

An order is sent only once the fenced members have agreed on it: see [KH2](KH2.md). Whoever has the signatures first gets through, and the other command stops and says so.

## Cost

As for KH2.

## Tests

In `sim/tests/seats/successors.rs`: `of_two_recoveries_at_once_only_one_sends_its_order`. In `recoveries.rs`: `a_recovery_that_is_run_again_signs_no_second_successor`, which no longer has the first run's files.
Planted bugs: `recovery-sent-unreserved`, `recovery-signed-twice`, `recovery-forgets-a-reservation`.

## Attacked

- The recovery that lost still had a signed order and a signed firm reservation in its file, and either could give the epoch a second successor. They are now signed later: see [KH2](KH2.md).
  Test: `a_recovery_that_was_not_chosen_leaves_no_order_that_could_be_followed`. Planted bug: `recovery-reserved-without-a-first-phase`.
- A liar that alone had a reservation of an abandoned run could hide it while the command chose, and show it in the next step. Every run then stopped as if it had a rival, even with the liar named as lost. Now such a member only does not count.
  Test: `a_liar_that_alone_has_another_reservation_cannot_hold_up_a_recovery`. Planted bug: `recovery-stopped-by-one-rival`.
- By reading, two administrators' sets of enough members still share an honest one when their `--lost` differs, within f faults and a site. Beyond that, see [KH19a](KH19a.md).
