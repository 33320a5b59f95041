# K11: a leader that ordered only junk, or only the test request, passed for saving

**State:** fixed

## How it showed

With a site lost, no save worked, and `keel admin recover` found nothing to recover. See [B9](B9.md).

## Cause

The operator took any outcome for proof that a ring saves.

## Fix

A member reports that its leader has held a guaranteed request back for 3 s, for 4 minutes or until that request is certified or the leader changes. With f+1 such reports the ring counts as stopped.
A ring that nobody has tried to save to in that time is still judged by the test request alone, but `recover --lost` now takes it from a leader that the operator names.

## Cost

One more field in a primary's report.

## Tests

`a_ring_is_recovered_if_its_leader_orders_only_the_test_request` and `a_ring_is_recovered_if_its_leader_is_named_as_lost_however_well_it_serves` in `sim/tests/censorship.rs`,
with the planted bugs `recovery-believes-the-test-request` and `recovery-spares-a-lost-leader`.
