# RA1: an overloaded ring's leader changes every few seconds

**State:** fixed

**Found by:** a model, in `lab/stress`.

## How it showed

`stress.py hot-project` puts four primaries on one core, and offers one ring four times what they carry. That replaced up to 12 leaders in 20 s.

## Cause

The hot ring's leader has the longest passes, at 20 to 56 ms. Rule L11 took those for a sick host, so it resigned. Its heir then had the same work, and did the same.

## Fix

A server keeps two figures. It reports all its stalls, as before. But it resigns, or sends its readers away, only by those that no overload explains.
An overload explains a stall if the server names a rate, and is well by its unexplained stalls. A leader whose stalls came first, and may have caused the rate, is not well, so it goes on counting.

[Two earlier cures](../one-fair-rate.md#a-hot-rings-leader-resigns) changed the reported figure, and made the members that name no rate look sick.
We also tried reporting the stalls of a full loop. The others' figures then rose so far that `a_leader_that_is_starved_at_its_peak_resigns` failed.

## Cost

A leader that falls sick during an overload keeps its place until it misses a deadline, or the overload ends.

## Tests

`a_leader_does_not_resign_for_the_stalls_of_an_overload`, which saw three resignations without the fix. Its first form froze the leader for 38% of the time, and that leader rightly went by rule L6.
