# Grants

**Decided:** a right may end at a time, and `add` may be for one folder (rule W28). The ring takes a grant away when it is due, so nothing that reads a right needs a clock.
**Status:** holds, and is half done: see [What is left](#what-is-left). **Code:** `proof/src/state/grants.rs`, `execution/src/grants.rs`, `client/src/handle/grants.rs`.

**The problem.** An instrument's key could read and delete a whole project, and a visitor's right lasted until someone remembered it.

Only the chosen design was built, so the comparisons are arguments.

## How a right ends

| option | why not |
|---|---|
| Each check compares the date with its header's time | The lookup of a right has no time, and neither has its memo. Its proof would need a second section, which the proofs in stored blocks lack. Groups, lists of members and confirmations would each need to know. |
| A chore | Chores run after a block's entries, by the steady time. The first save after a long stop would have passed. |
| **A queue, which a block empties before its entries** | Chosen. It costs one seek in each second's first block. A grant shows in the holder's ordinary right, so nothing else changed. |

Ends are whole seconds, so the first block of a new second is exact. One block ends at most 4,096 members' grants, and any more end a second later.

**A split project's rings end a grant each in its own time.** With grants in the checksum of rights, any change between two such ends would have left the rings "different". So the checksum covers only lasting rights.

**A loss voids every grant** by the same queue, whose key begins with the era of the ring's last loss. A confirmation waits until no void one is left.

## The right to add

`Right::Add` is below `Read`, and the lookup that servers use never gives it. So no path of reading had to change, and one that is written later refuses her too. She can prove her own right, which shows her a few members' keys and the project's totals.
One function lists what she may do, and all else needs the right to write. A save tells her whether its name is taken, and an upload whether the project holds bytes that she has. Neither shows her a byte.

## What is left

**She cannot yet use `cp -r`, `sync`, or S3's uploads in parts.** Each reads first: a listing, or her upload's record. **No folder can be shared for reading or writing,** and there are no links. All of that needs answers that show no neighbour, and a leaf of the map holds 16 files.

| | views | answers on the word of f+1 members |
|---|---|---|
| what it is | Sections that repeat the versions below one folder, or those of one adder. A guest's lookup runs there. | As a denial is believed (rule Q9), so is any result without its proof. |
| a read costs | what it does today, at her own site | a round trip to f+1 members, and again if they differ |
| a save costs | one more write for each view | nothing |
| history, and listings at one moment | none | both, if the first page is read again at its moment |
| a cut-off site | works | does not |
| the hard part | filling a new view, and shedding it in a split | the floor must rise to the highest header that agreed, and the feed needs its proof's serials |

An adder's view begins empty, so it needs no filling, and every interface would then work for her unchanged. That is the step to take first.

**Both designs leave a hole in the chunks.** A member gives a receipt for content that it already holds. A guest who may both save and read, or two guests together, could name a known hash and read it back.
So a guest's receipt must count only chunks that have arrived since her upload began, and her read of a chunk must name the version that holds it. This is why folders have no `read` yet, though the rest of it was in reach.
