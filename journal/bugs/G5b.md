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
though saves are as quick as before. With no pause it does not. Reads that stay slow for good did not show at first: in twelve such loads they came back within 40 s to what they were with no pause, or to about twice that.

With 420 reads a second it shows the lasting form too. In each of six seeds the median read waits 12 to 14 ms before the pause, and 92 to 172 ms in every 3 s from 10 to 61 s after it. Saves recover.
With no pause, the same seeds stay at 11 to 18 ms for the first 6 s of that time. Each then has slow spells, of up to 129 ms, and one was still in such a spell at the end. So this load has a quick state and a slow one, and a pause is only the surest way into the slow one.
At 380 reads a second, one seed had recovered after a minute, and at 400 one of two had.

Reads that fail after a pause still show only with real processes. In the simulator, 1% or more failed only under loads that failed some before the pause too.

## Fix

None.

## Cost

None.

## Tests

These two, in `sim/tests/trials.rs`, are expected to fail, and always do. With the pause left out, the second passes in each of six seeds.

- `reads_behind_narrow_links_recover_from_a_pause_as_soon_as_saves_do` shows the milder form.
- `reads_behind_narrow_links_recover_from_a_pause_within_a_minute` shows reads that stay slow.

`audit/bugs/G5b.py` looks for reads that fail, and finds them only now and then.

## Two runs that passed

With [a room for each sender](../a-room-for-each-sender.md), the script passed twice, on cores of its own. The bug had shown on a crowded machine, and no cure was traced, so it stays open.
