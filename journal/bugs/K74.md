# K74: on very slow processors, an idle cluster answers nothing

**State:** its test passes, since [one deadline](../one-deadline.md). The rest of this page is from before that.

## How it showed

On a virtual machine that was emulated in software, an idle cluster kept changing leaders and answered nothing. With more cores, each idle ring made six headers a second.

The simulator shows the collapse, with five idle rings on four primaries. The figures are of one minute:

| processors slower by | headers of one ring | consensus thread busy | a save |
|---|---|---|---|
| 256 | 60 | 20% | 195 ms |
| 384 | 77 | 39% | 225 ms |
| 512 | 70 | 47% | 268 ms |
| 768 | 48 | 100% | no answer |
| 1,024 | 10 | 100% | no answer |

## Cause

By reading, the extra headers are meant: while a block is late, its leader proposes an empty one every 100 ms, to make up for lost votes (rule C3). On a slow machine they add to the lateness.
The idle work alone would take 61% of the thread at 768, so such extra work is what fills it. How much of it is empty blocks, and how much fetches and changes of view, was not measured.

## Fix

None. Spacing those blocks further would slow every save whose votes were lost, for the sake of machines that are hundreds of times slower than any real one.

## Cost

Time.

## Tests

The expected failure `an_idle_cluster_saves_on_processors_that_can_carry_its_idle_work` in `sim/tests/views.rs`.
