# G4b: an overload of minutes takes about a minute to clear

**State:** open

With [rooms](../a-room-for-each-sender.md), its script passed in one run: all was answered from the overload's end on. A release build nearly carries that load, though, and a crowd that keeps every save still waits long after a heavier one.

## How it showed

The load of [G4](G4.md) was tripled for two minutes, on a crowded machine. Goodput fell to about 650 saves a second, from the 1,150 that were carried, and about ten leaders were replaced.
The largest primary grew from 305 to 374 MiB, and by only 6 MiB in the 50 s after that. Of the saves that were due 30 to 40 s after the overload, 32% got no answer, and 20 s later 1%.
In a second run it was 16%, and the largest primary ended at 443 MiB.

A burst of only 5 s can do lasting harm too, on primaries that have almost no room: see the last runs in [G4](G4.md).

The simulator shows it too, with processors that are 200 times slower, and a load that is tripled for 40 s. With three seeds, 11 to 14 leaders were replaced. With the one that we followed, over half of the saves still got no answer 26 to 46 s after the overload.

## Cause

Not traced. Each client holds back only once its own saves have met silence, and the clients together still send more than the primaries can read. In the simulator, the members enter one view up to 9 s apart, so their own messages seem to wait for longer than any deadline.

## Fix

None beyond G4's. Before its last two parts, the same load left 270 saves a second, and memory did not level off.

We tried allowing overloaded members 12 s in place of 4. In the simulator that halved the changes of leader, and goodput fell by a further 10 to 18%. So those changes are not what keeps the overload going, and that was not kept.

## Cost

None.

## Tests

`a_long_overload_of_slow_processors_replaces_no_leader` in `sim/tests/trials.rs`, and `audit/bugs/G4b.py`, which does not always show the bug. Both are expected to fail.
