# H19: a second administrator's recovery stranded its new members

**State:** fixed

## How it showed

Two administrators recovered one ring, and both orders were signed and sent. The servers that only the second named followed it into an epoch that led nowhere.

## Cause

Nothing but a file in one profile kept an epoch to one successor (also K3).

## Fix

An order is sent only once the fenced members have agreed on it: see [H2](H2.md). Whoever has the signatures first gets through, and the other command stops and says so.

## Cost

As for H2.

## Tests

In `sim/tests/seats/successors.rs`: `of_two_recoveries_at_once_only_one_sends_its_order`. In `recoveries.rs`: `a_recovery_that_is_run_again_signs_no_second_successor`, which no longer has the first run's files.
Planted bugs: `recovery-sent-unreserved`, `recovery-signed-twice`, `recovery-forgets-a-reservation`.
