# K24: a lasting overload by a crowd of clients gets almost no save answered

**State:** open

## How it showed

In `docs/scaling.md` at 2972340d, 12,000 separate clients on 8 primaries got 55% of their answers, where half of their load was carried. And 1,000 processes on 32 machines answered a tenth of their load. Neither run was repeated at its size.

At 8b2922b7, 1,000 processes on one machine ran a twentieth of `quiet.toml`'s load for 30 s, with 160 files and no faults. All 411 saves were answered, and the audit passed to its end. The servers took 29 of the 32 cores and a save about 1 s,
so the lab did not count the load as carried.

The simulator shows a collapse like the first, with processors that are 250 times slower. Four primaries carry 30 saves and 30 reads a second from 200 clients. Both are then doubled. Of the saves that begin 15 to 25 s later,
under 3 a second are ever answered, in each of six seeds.

## Cause

Not traced. It looks like [G4b](G4b.md): the members depose leader after leader while the overload lasts. The number of clients matters less than we had thought. In 45 s of the doubled load, 400 clients lost 73 and 81% of their saves, and four clients 62 and 67%.

## Fix

Late blocks get larger and fewer: see [one tick](../one-tick.md). That ends the collapse in the simulator. With real processes it stays open, as [G4b](G4b.md).

## Cost

None.

## Tests

`a_crowd_that_doubles_its_load_gets_as_many_saves_answered_as_before` in `sim/tests/trials.rs` failed before that, and passes. No test has 1,000 processes, and the simulator's processes do not compete for cores.
