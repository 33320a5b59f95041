# KR62 and K110: a fresh read times out while rule R2 holds its ring for another

**State:** open

## How it showed

Models found it in storms: see [storms of restores](../storms-of-restores.md) and [long campaigns](../long-campaigns.md). A fresh read that begins as the power returns fails after 10 s, and the next one succeeds.

## Cause

The two ids are one bug. In seed 9300432 the read began at 58.32 s, as the servers started. Rings 0 and 1 ended their roll calls at 63.44 s, and ring 2 did not. Rule R2 released the first two at 68.35 s, and they voted from 68.58 s.
In seed 9300459 the read began at 47.47 s, and the release came at 57.50 s. R2's wait and a read's default timeout are both 10 s.

## Why it stays

Three promises cannot all hold for such a read:

1. A reply in another ring that shows an old disk is in time if it comes within 10 s.
2. A read gives up after 10 s by default.
3. A ring without a quorum stops no other.

Take two runs. In one, the silent servers of the other ring are dead. In the other the members' disks are old, and those servers show it at 9.99 s. Until then the members see the same in both.
An attestation that answers the read in the first run makes an old state pass for fresh in the second. So letting a ring attest before it votes is no cure either.

A wait of 6 s [was tried, and forked](../review-of-epochs.md). One of 9.3 s might fit between the present tests, but would only weaken the first promise by stealth.
The cure that costs no safety is a default timeout of about 15 s for reads. That changes the second promise, and the limit of these tests, so we did not make it. `--timeout 15` has that effect today.

## Tests

These are expected to fail: `a_ring_that_cannot_resume_fails_no_fresh_read_in_another_ring` in `sim/tests/seats/restores.rs`, and the two tests whose names begin with `rings_whose_roll_call_has_ended` in `sim/tests/storms.rs`.

So is `a_ring_that_waits_for_the_operator_fails_no_listing_in_another_ring` there. Its seed, 870212, first showed the bug, and later passed with no fix. [FS8](FS8.md)'s new byte in a heartbeat brought it back: with that byte left out, the seed passes.
The read now begins at 49.60 s, as the servers start, and its ring votes from 59.92 s.
