# Checking the whole

This check is model-made. [RESULTS.md](../audit/RESULTS.md) has its last figures.

## The problem

The checks since 59e05953 had each chosen some runs, and the last left out nine scenarios and most probes. 18 promises had no rule at all. And two doubts were open: two reads that matched no save, and audits of the lab that reported a loss.

## Promises without a request

Random users cannot reach a citation's id, a quota's count or a fork in Python. There were two ways to add them.

| option | for | against |
|---|---|---|
| More users in `features.py`, with rules over the record | any fault at any moment | Each rule must allow every outcome of a call that got no answer, so it says little. |
| Scripted cases within f faults | Each answer is owed, and is compared exactly. | One kind of fault at a time. |

`weather.py` is the second. Eleven cases play under six conditions, and the run takes four minutes. Its doctored mode spoils the situation, and not the record, and passes only if all 39 rules fail. `upkeep.py` does the same for 27 more.
A race of a publisher and a writer could not be judged by its times, which have whole seconds. So the publisher is paused in her upload while the writer saves.

Reading the manual again added P193 to P203. The rule for P190 now excuses no name, since its folder has one writer.

## What it found

- **Background work could sleep for hours** (seed 9005). One member stayed at "checking that it has all content". Its last swept chunk was logged at the very moment when the clocks jumped by 3,700 s.
  The store's one background thread rested for twice the time of its last step, with no bound. A paused machine does the same. dfe6dba6 bounds the rest.
- **`months` fails P42, and is open.** The first guess was the same rest. That was wrong: it failed four times of four after the fix, and once of once on 59e05953. It is always the member that joined the split project's three rings.
  It collects about 30 chunks where another collects 58, and none after a restart and two further days. Its one pack of 67 MB still takes 54 MB. A joiner's unindexed tail, or second copies that count as waste, would fit. Neither was shown.
- **A fresh read took 2.7 s where only the secondary was in reach** (`saw_only`). On 59e05953 it took 0.1 s, in four tries of each. The read began at the site's member, and went on to others that had never connected. dff794d4 fixes it.
  That probe had also missed that a move out of a private project now needs `--yes`.
- **`stays_full` failed P36,** as before, until 6de83567.

## The two doubts

**The two reads of seed 7717 were the recorder's fault.** The recorder makes each content from a random tag, which the content carries. Both reads' hashes can be made again from their tags, with the right project's mark, and neither tag is in any other line.
They ended 3 s before the record was cut off, when no script's calls had been recorded for 9 s. That the missing calls named those very files cannot be shown.
The earlier fix was too narrow: seed 9005 got stuck too, and showed 164 such breaches in its last 2 s. A run that is stuck now waits for every call under way.

**The lab called a timeout a loss.** Its rule asked only whether the last attempt had found the version. Since e9fcab77 an unanswered audit has its own verdict, and still fails the run.

## Faults of the checker

| seed | what it took for a breach | now |
|---|---|---|
| 9012 | The web site answers a conflict as a success if that user's latest version has the wanted bytes. She had restored the same version by the command 0.25 s before. | Allowed only if her own command got that number for those bytes. |
| 9011 | The same for a delete. The rule needed a save that was told the number, and that save's command had been killed. | A read of that save's bytes gives the number too. |
| 9022 | The three liars of `robbed` also sat in an idle ring of four, and stopped it. | Every ring with over f of them is left out of the calm, as P56 says. |

The records of 9011 and 9012 hold under the new rules. Three mistakes in the new cases failed their first runs: a wrong argument, a sandbox's header that has a further word, and an unmount that rightly exits with 4 after a power cut.

## The lab needs cores

Five of its runs at once, at a load of 250, were a mistake. Nine of twelve failed P31, with the bare echo 36 to 2,636 ms late at p99. No other rule failed. One at a time, with the processor's priority, eight of those nine held.
`return-f1` did not: 81 saves were refused, and the wiped member voted again only after 22.5 s. Its echo was on time, but saves took 505 to 644 ms before any fault. Its folders were on a disk that builds shared, which is a guess at the cause. It held on f9843a61.

At half of the peak, with kills, a wipe and a pause, 3,537 of 94,921 updates got no certificate, most of them from the restart at 6 s until 18 s. The run used 11.2 of its 12 cores.
Four rings of four also went without the wiped member, and then without the one whose disk was old, which is beyond f.

## The runs before the last

| commit | runs | held | the others |
|---|---|---|---|
| 6f417058 to 90789bd5 | 47 scenarios | 41 | [Checking shortages](checking-shortages.md) |
| 2972340d | 37 scenarios, seeds 9000 to 9034, 9100 and 9101 | 33 | 9005, 9011, 9012, 9022 |
| 2972340d | the 56 older probes | 53 | `months`, `saw_only`, `stays_full` |
| 2972340d | the lab's 34 runs, by the last try of each | 33 | `return-f1` |
| 2972340d | half of the peak | 1 of 2 | the kills |
| 2972340d | six scripts that had shown bugs of 59e05953, such as the fork after all members are restored | 6 | |
| 480e65be | `disaster --rough`, seeds 9410 to 9429, ten at each f | 20 | |
| 480e65be | `robbed`, `saw_only` | 2 | |
| 2a5b4ad5 | seeds 9501 and 9502 of 9005's scenario, 9504, 9505, `stays_full`, `weather.py`, and `months` three times | 6 | `months` |

## What the last run left open

It ended too late for fixes. These causes are read from the records and the code, and were not tested.

- **A mount's exit code** (seed 9624). The mount's own error keeps an outage as text, so the command probably loses its class.
- **A restore that is killed** (`closings`, two projects of twelve). The catalog seems to have had the name again before the ring had reopened the project. The second command took that name for another project's, and did not wait.
- **K17 in a downloading watch** (seed 9631). The stricter rule for P190 found it. The earlier rule would have excused it.
