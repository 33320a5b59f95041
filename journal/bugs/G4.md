# G4: a burst of 5 s left primaries that were short of cores collapsed for good

**State:** fixed

## How it showed

Eight primaries on three cores carried 1,150 saves a second from 1,000 clients. The load was tripled for 5 s. From then on about half of the saves got no answer, two leaders were replaced each second, and memory grew.

## Cause

Each waiting save made work for as long as it waited. We counted what the primaries sent and received each second, by kind of message:

| | before | collapsed |
|---|---|---|
| offers from clients | 100 | 17,000 to 30,000 |
| answers, with a proof each | 2,300, or 9 MB | 6,000 to 17,000, or 25 to 75 MB |
| saves from clients | 2,900 | 3,200 to 5,300 |
| forwards and relays | 1,000 | 2,300 |
| proposals | 12 MB | 4 to 14 MB |

So the largest term was the retries, and above all their answers: up to 30 for each save, most of them to offers that had waited until the save was certified. Every client also read the layout again every 2 s.
The members then measured more than the 1 s of delay that a leader was allowed, so no leader could last.

## Fix

Rule L10 of [leaders.md](../../docs/inside/leaders.md#the-policy). A member is overloaded by its own measurement and the word of f+1 others, so a leader's claim earns nothing. It then keeps its leader, turns away users who have a backlog, and
drops what has waited too long. Clients that hear so from f+1 members send each save once, and wait. The waits are constants of the client, so that no liar can choose them.

That ended the script's collapse. Three more parts came from harder cases, in this order:

| case | what it showed | change |
|---|---|---|
| the simulator, on very slow processors | No leader was replaced, but each block held one save, and the overload never ended. | An overloaded leader spaces its blocks. |
| the tripled load, kept up | Saves waited in mailboxes for a minute. Clients heard nothing, took the overload to be over, and retried as before. Goodput fell to 270 a second. | Mailboxes drop an update after 3 s, and a client's belief lasts for 30 s. Goodput was 600. |
| the same | Retries to silent members still took most of the time that servers had for clients. | A silent leader narrows the client's window, down to one save. Goodput was 1,200 in one run, and 650 in a longer one. |

With all of it, the script answers every save, those of the burst too, and the median wait is 0.3 s again 5 s after the burst. It passed in three runs of three, the last with its folders in memory.
A fourth run could not tell, since other work had swamped the machine. An overload of minutes is slower to clear: see [G4b](G4b.md).

The script was run again, unchanged, after later changes. It passed each time, but judges only its last 20 s.

| code | result |
|---|---|
| 2dbb5226, with [G4a](G4a.md)'s fix | Every save was answered. The median wait was 2.7 s in the burst's ten seconds, against 1.7 s before, and 0.3 s from then on. |
| 2dbb5226 and [G4c](G4c.md)'s change, while other work swamped the machine | The wait was 0.5 to 0.9 s before the burst. Up to 56% of ten seconds' saves got no answer, and it took 50 s to clear. No run without the change had that load. |
| the same, once more, with less other work | Every save was answered. The wait was 2.1 s in the burst's ten seconds, and then 0.3 to 0.6 s. |

Six more runs came with the fix of [K40](K40.md), and **two of them failed**. The script had eight cores that other work was told to avoid, and the other 24 were swamped.

| code | the machine's load | result |
|---|---|---|
| K40's first form | 83 to 80 | Passed. Every save was answered. |
| the same | 105 to 168 | Passed. Every save was answered. |
| the same | 172 to 212 | **Failed.** From the burst to the end, 34 to 73% got no answer. |
| 47b92cad, before others' changes were merged | 97 to 146 | Passed. Every save was answered. |
| the same | 116 to 192 | Passed. In one spell of ten seconds, 1% got no answer. |
| the same | 134 to 140 | **Failed.** After the burst 14 to 29% got no answer, to the end, though the median wait was about a second. |

Both failures began with a median wait of 0.5 s before the burst, and all passes with 0.3 s. So those runs had less room, but a load that was carried before the burst was not carried after it. That is not traced, and stays open under [G4b](G4b.md).
No run without K40's fix was made beside these, so we have not shown that the fix is blameless. In sixteen simulated overloads it made no difference.

On ed69f080, which has the fix of [G4e](G4e.md), the script passed three times of three, and every save was answered. The machine's load was 108 to 216. [G5](G5.md)'s script passed three times of three between those runs:
every save was answered, and up to 2% of the reads failed in the ten seconds of the pause.

## Cost

While the members are overloaded, a lying or dead leader lasts up to 4 s longer, and a save that it ignores reaches a witness 2 to 4 s late. Liars can bring that about if one honest member is 200 ms slow. It also failed saves on rings that had room for them: see [G4a](G4a.md) and [G4c](G4c.md).
A save may fail as "too busy" after 5 to 10 s, where it might have been saved within its 30 s. After an overload, a client's saves go without a witness until one is prompt, or for 30 s.

A cluster that measures less than 400 ms of delay runs as before, except that it drops an update that has waited for 3 s in a mailbox. Just below its limit, the script's cluster counts as overloaded part of the time. Its median wait
was 0.25 to 0.35 s in six runs, against 0.27 s in one run before. There are two new replies.

## Tests

`a_burst_leaves_no_lasting_overload_on_slow_processors` in `sim/tests/trials.rs`. If no member ever counts as overloaded, 13 leaders are replaced there, and the ring never settles. The rules have tests in `consensus/tests/member/watch.rs`,
`client/tests/core/updates.rs` and `machine/src/backlog.rs`, and planted bugs under `overload-`.
