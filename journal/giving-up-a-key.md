# Giving up a key, and what a stolen ring can reach

**Decided.** A server retires a voting key ring by ring, and only on a lost vote of that ring (`ring/src/keyring.rs`,
`ring/src/seat/rejoin.rs`). A key is offered with a proof of possession (`proof/src/possession.rs`). A handover keeps its ring's
range, and a split carries the administrators' order (`proof/src/lineage.rs`). The options below were reasoned about, and only
the chosen ones built. Nothing here was timed.

## One mistake stopped every ring

An attack in the simulator showed honest members a vote from a parent ring, and they took it for a vote that the offshoot's log had
lost: see [bugs-found.md](bugs-found.md). The mistake was one line. The damage was total because a server had one key, and gave it
up in all rings at once. Reading for the same shape found a second way in: a member also gave up that key when any one ring's
epoch named a key that it did not have, which 2f+1 keys of that ring can arrange.

| option | verdict |
|---|---|
| A key for each ring | One signature could no longer cover all rings' votes, and a slow signer would cost throughput. |
| One key, given up everywhere, with the check mended | The next mistake of this kind would again stop the cluster. |
| The ring that lost a vote moves to a new key, and the others never do | The old key is never erased, and the server signs twice for good. |
| As that, but the others change too, and vote meanwhile | Chosen. The signer takes turns between two keys only until the last ring has changed. |

**What it costs in safety.** All rings share one log, so a vote lost in one ring means that the whole log was rolled back. Before,
that also protected a ring in which no reachable member could show a lost vote. Now the member votes in that ring until its new
key is admitted, and for that time it counts as one of the f faults. Every ring votes each second, so a real rollback usually
shows in all of them.

Only the member's own signature starts the change in other rings. A forged epoch makes it offer a new key in that ring alone.
Otherwise a stolen ring could force epoch after epoch elsewhere, and run up the member's wait between keys.

## Proof of possession

No two members may share a key, so a liar that named a wiped member's new key first kept that member out. The member used to answer by
making yet another key, in every ring. Now the key signs the server's identity, in `Rekey`, `Join` and `NextKeys`, and that answer is
deleted. A server's report to the operator needed the proof too: one copied key there made `recover` say that too few sites were left.

## What 2f+1 keys of one ring could do to another

| they could | now |
|---|---|
| Claim another ring's range, split it, and so make clients refuse that ring's heads | The successors must have the ring's own range and cluster. |
| Split without end. Each offshoot takes a record that every client reads, and a seat on each member. | A split's succession carries the order for that ring and range. |
| Try boundaries until an offshoot's 32-bit number is a sibling's | The same. The operator's tool orders no split whose number is taken. |
| Fork the epochs, and crash a member whose copy came from the other fork | The copy is ignored. |
| Fill honest members' disks, or make them blame each other | Still open, and in [the limits](../docs/guarantees.md#the-limits). |

The first was shown by a test, and the others found by reading. The order in a succession is not covered by the certificate, so
whoever relays it could pad it with signatures. An order may therefore have at most 64.

## A boundary is public

A ring split at the path of its middle file, and every head names its range. Hiding the range from a survey would hide nothing,
since clients route by it and the catalog announces it. So the ring now samples two files, a sixteenth to either side of the middle,
and takes the shortest prefix that tells them apart. The price is halves that may be that much less even.
