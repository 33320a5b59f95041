# A review of credit and the leader's deadline

This review is model-made, by a model that wrote none of the code. Flow control, the leader's deadline and the simulator's model of a
server were replaced together, and many fault tests changed with them. So a test could pass because the simulator had got kinder.

## Are the closed issues cured?

The tests of G4c, G4f, G4g, G5a, K27, K41, K67, K69, K71, K74 and K75 have one seed each. Their limits and workloads are unchanged.

| run | result |
|---|---|
| each seed raised by 1, 2 and 3 | 33 of 33 pass |
| the new protocol, with the simulator's old mailbox and network threads put back | 11 of 11 pass |

The simulator now reports bulk bytes to their sender, as the real sockets do. Giving unsplit twins the same measurements changes no honest server.

## What got looser

| test | how | now |
|---|---|---|
| The lab's open-loop users | All gave up early, as a gateway does. So `G4b.py` no longer tested clients that wait. | Separate users wait again. |
| G4f and G4g | A slow network and a few dozen saves once counted as an overload. They no longer fill anything. | Two more tests save until f+1 members refuse, and keep the same limits. They take 0.2 to 0.3 s of 1 s, and 1.4 to 1.5 s of 3 s. |
| Two tests of a witness's answer | A limit of 5 s once meant the first retry. It came to allow three or more. | They count offers. |
| `overload-a-witness-keeps-the-outcome-to-itself` | This planted bug survived, since retries now go by id. | A test of one member catches it. |
| `overload-fails-a-burst` | It survived: no case was near the threshold. | One is. Eight other planted bugs of credit were caught as they were. |
| `K76.py` | Deleted without passing, since it needs less than the least machine. | It failed in two runs of three, so it is back unchanged, and K76 is open. |
| A light user beside heavy ones | Deleted with the second window. | Replaced. |
| The caps on a censor's time, 1 s and 5 s | Gone by design, since they deposed honest leaders on slow networks. | Looser for round trips that are over 250 ms late. f liars and one slow honest member can stretch every member's deadline, and `leaders.md` says so. |
| The cap of 2.8 s on a new leader's grace | Gone by design. | It grows by 0.4 s for every f+1 leaders that fail in a row. |

## One bug

A part of G4g was left. Members that keep a save may ask its client to wait for 3 s. A retry just before that time found nobody to ask,
and paused for up to 3 s more. So a lost answer could cost 6 s. The client now wakes when the leader's wait ends.

## Can a save that is called "not saved" apply?

No way was found, by reading. The flag is shared by all clones of a signed update, and the only way to its signature sets it. So it outlasts a
reroute, a renewal of receipts and a second submission. A successor starts as sent. S3 answers 503 either way, and the mount treats both alike.
A command of several updates can say "not saved" of a later one after an earlier one applied, and `guarantees.md` now says so.

## The faster paths

The memo of rights, the unsealed children, the content's remembered hash, the decompressed keys and the joined pushes were read, and this review found nothing. It missed a bug in the joined pushes, which the next review fixed.
The test of hashing in lanes was run with BLAKE3's portable, SSE2, SSE4.1, AVX2 and AVX-512 routines, and passes with each. NEON was not tried.
