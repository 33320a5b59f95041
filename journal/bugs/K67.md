# K67: on starved machines, storms leave updates unanswered and reads failed

**State:** its tests pass now, but for that of [K70](K70.md), which is open

This also covers K66 and K69 to K71, and says what was first run for [K68](K68.md), [K73](K73.md), [K75](K75.md) and [K76](K76.md). Nothing of the first sightings was kept, so each cause is that of the new runs.
Those were made once each unless a count is given, with the development build, on 24 cores that others were using, at a load average of 80 to 185. They had the fix of K78a, and not yet that of [K40](K40.md).

## How it showed

| id | what was run | result |
|---|---|---|
| K67, K71 | `audit/machines.py power-random` | 5,350 of 13,962 updates got no answer, and 40,483 of 101,070 reads failed. Nothing was lost or wrong. |
| K67, K71 | `audit/machines.py partitions` | 864 of 14,366 updates, and 17,163 of 102,754 reads. Nothing was lost or wrong. |
| K66, K70 | `audit/machines.py full-storm` | Void. The machine was so starved that two of the three machines of users failed in their set-up. It was stopped before its check. |
| K71 | `quiet.toml` with `bad-parents.toml`, 28 s | No operation failed, with the echo up to 419 ms late. |
| K69 | the lab's part of `pause-f2`, three times | The longest saves took 13.4, 12.6 and 5.0 s. Three leaders were replaced each time, after stalls of 3.4 to 6.8 s. |
| K76 | the test, three times | It passed. |
| K76 | the test and its whole cluster on one core, beside 0, 6 and 20 busy loops, at a later commit | It passed, passed, and ended when boto3 gave up on its timeouts of 0.6 s. Nothing promises an answer in that time. |
| K75 | `many-files.toml` with 300,000 files, at a tenth of its load | No leader was replaced, in a preload of 75 s or after it. The longest stall was 112 ms. Ten million files were not tried. |
| K73 | `churn 4000 32 40 30` | The four members went from 140 to 148 MiB in minute 5 to 192 to 202 MiB in minute 30, in steps, and had not levelled off. No save failed. [K73](K73.md) has the cause. |
| K68 | nothing at those sizes | Both audits were stopped before their end, as `docs/scaling.md` at 2972340d says. The audits of the runs above found every version. |

K66's storm, `audit/machines.py storm` with its seed of 1, was later run three times at b440e34e:

| cores | `--load` | result |
|---|---|---|
| 3 | 0.25 | 3,533 updates that were owed an answer got none. Of the lab's 3,495, all but 9 named overloaded members. One machine of users failed, so its folder was not read back. `admin remove` was refused on each try, since the lost server still had a seat. The lab's nine promises were kept. |
| 3 | 0.02 | 14 got none, and every other rule was kept. The cores were 89 to 100% busy during the faults. The lab's 11 were all given up after 10 s, by rule L10, with four or more members saying that they were overloaded. The other three, of `keel` and boto3, overlapped the last partition or the power cut after it. |
| 5 | 0.02 | Void, and stopped before its check. Other work had saturated the machine's disk. The site whose log was read came back from two power cuts 20 and 40 s late, and many saves found their members unreachable. Why it was late was not traced. |

So K66's faults bring back its symptom, and where the cause was traced, it was this bug. That cannot prove the cause of the one update whose record is gone. A storm with cores to spare has passed, at 44e9a20e.

The simulator shows the same kinds of failure with no liar, under a load that slow processors carry until a fault comes. Each row is of six seeds or more. With the faults left out, none of these tests' failures showed, in two seeds.

| id | faults | result |
|---|---|---|
| K67 | Five times, two primaries of four lose power for 3 s in 4. Processors are 250 times slower. | 9 to 35 of the 360 saves that began 1 to 13 s after the last restart got no answer. |
| K71 | the same | 4 to 86 of as many reads failed. |
| K70 | the same | The slowest save that was answered took 28 to 30 s. |
| K69 | With f = 2, two leaders pause for 9 s. Processors are 170 times slower. | 11 to 59 saves waited for longer than the pause, or got no answer. |

## Cause

**Updates (K67).** Most of the errors name members that are overloaded, and many are a client's giving up after 10 s, as rule L10 has it. That is [G4b](G4b.md).
In `power-random`, a restarted member also took 2 s or more to vote, while the next cut came within 4 s and one or two members lied. In the two rings whose logs were read, more than f members were so out for most of their stalls. One of those lasted about 35 s.
Some members also began the wait of [B13a](B13a.md).

**Reads (K71).** They failed after their whole 10 s. The commonest errors say that servers held only headers older than the reader allowed, or could not reach a quorum. So they follow from the stalled rings, and refusing was right.

**A paused leader (K69).** The members were overloaded, and rule L10 then gives a leader up to 4 s more. In the one log that was read, the first complaint came about 4 s into the pause. That no leader is replaced at all did not recur: see also [K40](K40.md).

**Single long waits (K66, K70).** [K78a](K78a.md) is one cause for saves of over 64 KiB, and is fixed. It takes a split or a handover, which `pause-f2` does not order. That it caused any of these sightings is not shown.

## Fix

None that is whole. [One tick](../one-tick.md) made late blocks larger, which left at most two lost saves and two failed reads of 360: see [the review](../review-of-the-server.md).

## Cost

Time.

## Tests

These are in `sim/tests/trials.rs`. Only K70's is still expected to fail. They show each symptom under faults of its kind, and cannot show that the first sightings had the same cause.

- K66 and K67: `saves_are_answered_once_power_cuts_on_starved_processors_are_over`.
- K69: `no_save_waits_out_a_pause_of_two_leaders_on_starved_processors`. It does not show a leader that is never replaced.
- K70: `power_cuts_on_starved_processors_delay_no_answer_by_16_s`.
- K71: `reads_are_answered_once_power_cuts_on_starved_processors_are_over`.

`calls_are_answered_once_power_cuts_on_fast_processors_are_over` has the same power cuts, and passes. [K74](K74.md) is the same collapse with no load at all.
