# Remembering that content is whole

**Decided:** each ring has a *mark* in the index: a header up to which the member lacked nothing. After a start, a move or any other gap it checks only the saves in the blocks since.
**Status:** holds. **Code:** `chunks/src/reconcile/{marks,recheck}.rs`, `store/src/chunks/marks.rs`, and rule X10.

## The problem

A member did not count until it had compared every version with its chunks, at 106 µs each: 531 s for 5 million. A drain did that three times, and so took eight times as long as its copy.
[OP7](bugs/OP7.md) had rejected a durable mark, since one "knows nothing of a wiped or restored disk, or of saves that were missed". A mark that names a header knows of all three.

## How to find what has changed

| option | |
|---|---|
| walk the nodes whose serial number is above the mark's | It asks only for live versions. But a branch does not list its children's serials, so each changed leaf costs a read of all its siblings. A minute at 5,000 scattered saves a second is then the whole of a map of 5 million. Not built. |
| compare the two trees | The mark's nodes are collected after two minutes. Not built. |
| a list of the saves that the backfill has yet to gather, stored with the mark | It must be written before each checkpoint, by another thread, and says nothing of an absence. Not built. |
| read the blocks since, which [are on disk now](replaying-from-disk.md) (kept) | The hashes prove that none is missing. A run has its outcomes, since those in the state last only minutes. |

The price is that a block may name content which has expired since, and which nobody has. Only a full pass can tell that from a loss. So a member that was away for long, from a ring that keeps no history, votes at once and counts only after a pass. That first pass now has an eighth of the usual pause.

## What voids it

The plan was a list of packs and their lengths. The index has one already, but leaves out each pack's last 4,096 chunks. A list of our own would still miss a chunk that had rotted in that tail, which a start passes over in silence.
So a checkpoint and a mark now have the tails indexed first, and the mark follows them in the same journal. The start's existing comparison of lengths then decides.

Any reader may drop a damaged chunk, and not all of them tell the chunks part. So the store counts its losses, voids every mark at each, and takes a mark only with the count at which its check began. One rotten chunk thus costs the mark until the next audit.

## The audit

It is the old pass, which also collects. Its place is stored with the mark. A resumed pass cannot sweep, since its Bloom filter was in memory, so a new one follows it.
It rests for an hour, and another for every 4 million versions, which keeps an idle ring's passes to about a tenth of the time. A ring of a few thousand versions is audited within seconds of each start, as before.

## Measured

`lab/size.sh`, as for [the replay](replaying-from-disk.md#measured), on a busy machine and one run each. The lab writes a built state's first mark.

| row | before | after |
|---|---|---|
| healthy after a kill, in a ring of four | 80.6 s, with 500,000 files | 1.9 s, with 5 million |
| a drain of 500,000 files, in a ring of seven | 288.5 s, or 9.7 times its copy | 36.4 s, or 1.09 times |

**A wrong guess** was that the walk at a start checked only content. It also showed that the map was whole: see [CU1](bugs/CU1.md).

## Beside the protocol's rules

The protocol leaves out these reasons and details, which still hold.

- **X10.** The comparison of every version with its chunks also goes on as an audit, which keeps its place.
