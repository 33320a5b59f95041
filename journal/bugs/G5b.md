# G5b: after a pause, reads can stay slow behind links with little room

**State:** open

## How it showed

In one of three runs of [G5](G5.md)'s load, on a very crowded machine, every save was answered but the reads did not recover. They waited 0.5 to 1.2 s at the median, and 2 to 8% failed, to the end of the run, 80 s later.
In the other two, reads were slow for 15 to 35 s.

It showed again in two of five later runs, in which up to 6% and 33% of the reads failed. In both, the median read already waited 44 ms or so before the pause, against 3 ms in the others.

## Cause

Not traced. Pulls now wait for the pacer of reads, which gives way to any queue and grows back slowly. While pulls are late, they are hedged and readers turn to the primaries, which may keep the demand above that rate.

The simulator did not show it. There, 80 clients read files that had just been saved, behind links of 25 to 40 Mbit/s, and all servers paused for 2 s. With each of twelve loads, the reads recovered.

## Fix

None.

## Cost

None.

## Tests

`audit/bugs/G5b.py`, which is expected to fail, and does so only now and then.
