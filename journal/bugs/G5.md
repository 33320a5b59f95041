# G5: after a pause of 2 s, separate clients kept the primaries' links full for good

**State:** narrowed

## How it showed

700 clients put 6% of the peak on four primaries behind links of 80 Mbit/s. All servers paused for 2 s. From then on about 60% of the saves got no answer. In one run here the cluster collapsed with no pause at all.

## Cause

Two loops shared the links, which carry 40 MB a second in all. The retries of saves drew 11 MB a second of answers, against 2.7 before, and leaders were replaced throughout, as in [G4](G4.md).

We cured that alone first, and 60% of the saves still failed. So the loop that mattered most was the other. Secondaries' pulls were not paced, and were hedged once they were late. They took 19 to 24 MB a second, against 10 before.
The proposals' pacer gave way to them, down to 1 MB a second. Rounds of attestations for retried fresh reads took another 2 MB.

## Fix

Rule L10, as in G4. A primary's answers to pulls for small reads now wait for the pacer of its answers to readers: the newest goes first, and a stale one is dropped. While a round of attestations is late, fewer begin.

The script then answers every save, and no leader was replaced in the run in which we counted. It passed in three runs of three, the last with its folders in memory. In that one the reads
did not recover: see [G5b](G5b.md). In a fourth run other work had swamped the machine, and most saves failed from before the pause until 45 s after it.

The script was run again, unchanged, after later changes. It passed each time, but judges only the saves of its last 20 s.

| code | result |
|---|---|
| 2dbb5226, with [G4a](G4a.md)'s fix | Every save was answered, in 0.10 to 0.16 s at the median. 2% of the reads failed in the pause's ten seconds, and they had recovered 20 s after it. |
| 2dbb5226 and [G4c](G4c.md)'s change, while other work swamped the machine | Every save was answered, in 0.24 to 0.58 s. The reads did not recover, as in G5b, and up to 23% of them failed. |
| the same, once more, with less other work | Every save was answered, in 0.10 to 0.23 s. 1% of the reads failed in the pause's ten seconds, and they had recovered 20 s after it. |

Five more runs came with the fix of [K40](K40.md), on the cores that [G4](G4.md) describes. Each passed, and answered every save. A sixth was stopped early, since the code had changed.

| code | the machine's load | the reads |
|---|---|---|
| K40's first form | 80 to 105 | They recovered within 20 s. |
| the same | 149 to 172 | They did not recover, and up to 6% failed. |
| 47b92cad, before others' changes were merged | 146 to 116 | They recovered within 20 s. |
| the same | 192 to 134 | They did not recover, and up to 33% failed. |
| the same | 140 to 94 | They recovered within 55 s. |

## Cost

See G4. With no pause, the script's saves waited 0.10 s at the median, and 99% of its reads 0.1 s, as before.

Reads now give way to saves wherever they are served. After the pause, 1.5% of ten seconds' reads failed, and reads were slow for 20 s. On a machine whose disk stalled, with no pause, the slowest 1% of reads took up to 2.7 s.
A queue on a site's link to the other sites now slows its secondaries' small pulls too, to no less than 10 Mbit/s.

Pulls for large files, and fetched blocks, are still not paced. See [G5a](G5a.md) and [G5b](G5b.md).

## Tests

`the_stampede_after_a_pause_ends_behind_narrow_links` in `sim/tests/trials.rs` shows the loop of saves. If no member ever counts as overloaded, its goodput falls from 340 saves a second to under 70.
No test in simulated time shows the collapse by pulls as a whole. Its two rules have `a_member_paces_the_content_that_a_secondary_pulls_for_its_readers` and `while_attestations_are_late_fresh_reads_share_fewer_rounds`, in
`reads/tests/reads/serving.rs`. The planted bugs are under `overload-`.
