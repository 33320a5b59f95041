# G4b: an overload of minutes takes about a minute to clear

**State:** open

## How it showed

The load of [G4](G4.md) was tripled for two minutes, on a crowded machine. Goodput fell to about 650 saves a second, from the 1,150 that were carried, and about ten leaders were replaced.
The largest primary grew from 305 to 374 MiB, and by only 6 MiB in the 50 s after that. Of the saves that were due 30 to 40 s after the overload, 32% got no answer, and 20 s later 1%.
In a second run it was 16%, and the largest primary ended at 443 MiB.

## Cause

Not traced. Each client holds back only once its own saves have met silence, and the clients together still send more than the primaries can read. Why a leader misses a deadline of 5 s is not known.

## Fix

None beyond G4's. Before its last two parts, the same load left 270 saves a second, and memory did not level off.

## Cost

None.

## Tests

`audit/bugs/G4b.py`, which is expected to fail.
