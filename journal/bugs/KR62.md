# KR62 and K110: a fresh read times out while rule R2 holds its ring for another

**State:** not fixed. It is one of the manual's limits.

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

A second look weighed two narrower waits, and built neither:

- **Wait the 10 s only for a server that has answered in some ring,** and 5 s for one that is silent in all. A liar need only answer in one ring to bring the bug back, and a server that is cut off for 9 s could no longer stop a fork.
- **Release a ring once all its own members have answered.** If all of them were restored, the only witness may be another ring's follower.

Each trades a fork that is prevented today for a read that can be repeated.

## Tests

Two tests in `sim/tests/seats/restores.rs` set the state up on purpose, and require that the second read is answered. Three storms showed the bug only by luck, and seed 870212 has twice ceased to. They must break no other promise.
