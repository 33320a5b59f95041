# A review of epochs, and of reading without a quorum

This review is model-made, by a model that wrote none of the code.

## Rule R2 waits 10 s again

The wait had been cut to 6 s, so that a read which begins at a power cut is answered (KR62). That cost safety. Two members come back with old disks, only the catalog's followers can show it, and their replies take 9 s.
At 6 s the other ring resumed, and saved a second version 1. At 10 s the members erase their keys first. No finite wait covers every delay, but a failed read can be repeated and a fork cannot be undone. Plain reads still begin at 6 s.

KR62's storm, seed 870212, now passes at 10 s too, so it no longer shows the bug. A test without a storm does, and KR62 is open again.

## Fixed

| finding | fix |
|---|---|
| `--newest` gave an age of 1 µs for a header that clocks 6 hours ahead had stamped, a minute after the ring had stopped. | It refuses a header that is over a leap ahead, as `--max-stale` does. A smaller error of the clocks still shortens the age. |
| The age left out the wait for silent servers, up to 1.5 s. | It is taken when the read ends. |
| A command told the age only if its last search had no quorum. A long copy whose quorum came back said nothing of its old files. This was found by reading, and has only a unit test. | It tells the greatest age of any answer. |
| One "busy" took a slow read off its doubling waits, and so fed an overload. | Being busy is no sign that the ring is away. Such a read sends at most 10 requests. A liar can still cause 22 by another refusal. |
| Storm 45 said that an intact member gave up its key. It was a twin that had not been split off. Only the first twin got TCP's measurements, so their deadlines parted, and the second later saw a vote that it had never cast. | The simulator tells both. The checker is unchanged. |

## Open

- **KR88.** A ring cannot tell that a policy was replaced. One lying member can move the anchor under an old policy, and the present policy's steps then count as moves back. That seats nobody. A cure needs the policy's date in the anchor, which changes what is signed.
- **KR63, K36 and K39** are listed again, in part. Nobody knows why that leaver kept its copy, and nothing was done about the cost of moves or the throttling. Calling them limits cured none.
- By reading: `--newest` tells no age with a denial. It also raises the floor for answers that lose, so one from a dropped branch could cause a needless report of a rewind.

## What held, by reading

**Rule F2 is idle.** A certified handover has an honest signer among the fenced, so F3 chooses it. `fetch_header` waits for holders that name its successors, so the order can only complete it, and signers refuse any other (`SkipsAnEpoch`).
The successor is then fenced by itself. The four changed tests still require that the save is kept, and that no order ends the next epoch before its fence.

**Handovers.** We found no way to a wrong committee, in Rust or in Python. An appointment must extend the one that the committee names. An anchor binds a policy and a committee, and a policy lapses with its administrators.
Under ruleset 0 a handover needs no order, as before. So stolen keys of such an epoch can still seat anyone, for a verifier that knows no later one.

The beat has no jitter, but each read counts from its own start. We did not measure it on real servers.
