# Giving up a key, and what a stolen ring can reach

**Decided.** A server that is shown its own lost vote erases all its voting keys. No ring's word makes it erase a key that
another ring uses (`consensus/src/signer/keyring.rs`, `consensus/src/replica/restart.rs`). A key is offered with a proof of possession (`proof/src/crypto/possession.rs`). A handover keeps its ring's
range, and a split carries the administrators' order (`proof/src/consensus/epoch_chain.rs`). The options below were reasoned about, and only
the chosen ones built. Nothing here was timed. The design passed 880 of the simulator's storms.
**Status:** holds.

## One mistake stopped every ring

An attack in the simulator showed honest members a vote from a parent ring, and they took it for a vote that the child ring's log had
lost: see [bugs-found.md](bugs-found.md). The mistake was one line. The damage was total because a server had one key, and gave it
up in all rings at once. Reading for the same shape found a second way in: a member also gave up that key when any one ring's
epoch named a key that it did not have, which 2f+1 keys of that ring can arrange.

| option | verdict |
|---|---|
| A key for each ring | One signature could no longer cover all rings' votes, and a slow signer would cost throughput. |
| The ring that lost a vote moves to a new key, and the others never do | The old key is never erased, and the server signs twice for good. |
| As that, but the others change too, and vote meanwhile | Built first, and taken out after review. |
| The member's own lost vote erases every key, and a ring's word reaches only that ring | Chosen. |

**Why retiring a key ring by ring was wrong.** All rings share one log, so a vote lost in one ring means that the whole log was rolled
back. The member knew that, and still voted in rings where it might have forgotten votes that nobody could show. It also reported its
key in those rings, so a recovery counted it among the signers that remember. We had treated two events as one, and they differ in who
can cause them:

| event | who can cause it | what the server does |
|---|---|---|
| An epoch names a key that the server lacks | 2f+1 keys of that ring | It offers that ring another key. The other rings are not affected. |
| The server sees its own signature on a vote that its log lacks | A rollback, or a thief of this server's key | It erases every key, drops the statements that wait to be signed, and asks each ring to admit a new key. |

A thief of the server's key gains nothing from the second event. The key is in one record with the catalog's key, so the thief can already
sign as that server in every ring, and the forged proof ends that for good. A ring without the key would need the server to sign a vote
and then fail to account for it. We went through the ways in which an intact log can fail to:

| way | now |
|---|---|
| The vote is in the parent ring's log | Only a vote of the same ring counts. This was the first mistake. |
| A recovery lowered a fenced member's lock below its last commit vote | A log that holds the fence holds every vote of that epoch, so none counts as lost. Shown by a test. |
| A child ring's checkpoint comes from a fork of the epochs, so its log does not replay | Such a state is not stored. Found by reading, and not tested. |
| The server's `founding.keel` does not list the ring, so its log is not replayed | The file is written before the ring is opened. If that write failed, the votes really are lost. |

**The price.** A further mistake of this kind would stop the member in every ring, and not in one. We accept that, because a stop costs
time and a forgotten vote can cost an answer. A recovery can now use members that have no key, and the simulator checks in its storms
that an intact member keeps its key.

**One new key for each run.** A member that comes back with a key from an earlier epoch makes a new one, since the same backup could be
restored again. A stolen ring could repeat that every second, by naming the offered key and then dropping it, and each time the member would
withdraw the key that it had offered to its other rings. So only a key that came from the log is replaced. Such an epoch is only the ring's
word, so a ring that still names the old key keeps it unless some ring shows a lost vote.

## Proof of possession

No two members may share a key, so a liar that named a wiped member's new key first kept that member out. The member used to answer by
making yet another key, in every ring. Now the key signs the server's identity, in `Rekey`, `Join` and `NextKeys`, and that answer is
deleted. A server's report to the operator needed the proof too: one copied key there made `recover` say that too few sites were left.

## What 2f+1 keys of one ring could do to another

| they could | now |
|---|---|
| Claim another ring's range, split it, and so make clients refuse that ring's headers | The successors must have the ring's own range and cluster. |
| Split without end. Each child ring takes a record that every client reads, and a seat on each member. | A split's epoch change carries the order for that ring and range. |
| Try boundaries until a child ring's 32-bit number is a sibling's | The same. The operator's tool orders no split whose number is taken. |
| Fork the epochs, and crash a member whose copy came from the other fork | The copy is ignored. |
| Fill honest members' disks, or make them blame each other | Still open, and in [the limits](../docs/understand/guarantees.md#the-limits). |

The first was shown by a test, and the others found by reading. The order in an epoch change is not covered by the certificate, so
whoever relays it could pad it with signatures. An order may therefore have at most 64.

## A boundary is public

A ring split at the path of its middle file, and every header names its range. Hiding the range from a survey would hide nothing,
since clients route by it and the catalog announces it. So the ring now samples two files, a sixteenth to either side of the middle,
and takes the shortest prefix that tells them apart. The price is halves that may be that much less even.
