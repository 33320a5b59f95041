# OP19a: a quorum that a recovery gave up confirmed saves when it came back

**State:** fixed, but for [NO1](NO1.md). A model found it, fixing [OP19](OP19.md).

## How it showed

Three of four members were given up. They came back while the survivor and the new members were off, and confirmed a save. It was later only set aside.

## Cause

We had written that no fix is possible, since the three see what they would if the fourth were merely down. But rule R1 already held back members that had rebooted. The bug needed R1's shortcut for a sound log, which lasted for ever.

## Fix

A log stops being sound a minute after its server stops, and `recover` waits for that: see [a log that lapses](../a-log-that-lapses.md).

## Tests

`sim/tests/seats/lapses.rs`, three tests of the tally in `store/tests/store/main.rs`, and `a_recovery_that_gives_up_a_quorum_waits_before_it_fences_anyone`.
