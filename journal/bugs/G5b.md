# G5b: after a pause, reads can stay slow behind links with little room

**State:** open

## How it showed

In one of three runs of [G5](G5.md)'s load, on a very crowded machine, every save was answered but the reads did not recover. They waited 0.5 to 1.2 s at the median, and 2 to 8% failed, to the end of the run, 80 s later.
In the other two, reads were slow for 15 to 35 s.

It showed again in two of five later runs, in which up to 6% and 33% of the reads failed. In both, the median read already waited 44 ms or so before the pause, against 3 ms in the others.

## Cause

Not traced. Pulls now wait for the pacer of reads, which gives way to any queue and grows back slowly. While pulls are late, they are hedged and readers turn to the primaries, which may keep the demand above that rate.

The simulator did not show it at first. There, 80 clients read files that had just been saved, behind links of 25 to 40 Mbit/s, and all servers paused for 2 s. With each of twelve loads, the reads recovered.

It shows the milder form once most reads miss the secondaries' caches. With 350 reads of 20 kB a second behind links of 25 Mbit/s, the median read waits about 9 ms. From 10 to 13 s after a pause of 2 s it waits 100 to 175 ms, in each of six seeds,
though saves are as quick as before. With no pause it does not. Reads that stay slow for good did not show: in twelve such loads they came back within 40 s to what they were with no pause, or to about twice that.

## Fix

None.

## Cost

None.

## Tests

`reads_behind_narrow_links_recover_from_a_pause_as_soon_as_saves_do` in `sim/tests/trials.rs` is expected to fail, and always does. It shows the milder form only.
`audit/bugs/G5b.py` looks for the lasting one, and finds it only now and then.
