# Grants

**Decided:** a right may end at a time, or be for one folder (rule W28). The ring takes a grant away when it is due, so nothing that reads a right needs a clock. A guest's answers are countersigned (Q12), and a link is a key with a grant (W29).
**Status:** holds. **Code:** `proof/src/state/{grants,guests}.rs`, `execution/src/{grants,guests}.rs`, `reads/src/serve/{countersigning,chunk_right}.rs`, `chunks/src/sent.rs`, `keel/src/share_links.rs`.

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

`Right::Add` is below `Read`, and the lookup that servers use never gives it. So no path of reading had to change, and one that is written later refuses her too. She can read her own right and the project's totals. The proof of her right once showed her other members' keys ([LH3](bugs/LH3.md)).
One function lists what she may do, and all else needs the right to write. A save tells her whether its name is taken.
She gets no listing. An empty one would be a wrong answer, on which a sync would act. One of her own files leaks the others' names through its cursor, unless the ring keeps an index for each adder.

**Her sync's record is no listing** (GV1 to GV3). It vouches for a name only if each request for it was answered, and no recovery has come since. Of any other name, and of a database's logs, she asks the ring by a save whose condition cannot hold. That needs no new right, since any conflict tells her as much.
Her own versions' records would not do, since she sees those for only a day. A plain second save would be refused after that day, and would stall her.

## Reading one folder

A leaf of the map holds 16 whole files, so any proof shows a folder's neighbours: a model's study found 15 to 21 foreign names in a watcher's memory.

| option | why not |
|---|---|
| Views: sections that repeat the versions below a folder | The study's design, and our first plan. It costs a write for each save, a chore to fill a view, and shedding in a split. It has no history, so a long listing could not be read at one moment. Only it would work at a site that is cut off. |
| The reader asks f+1 members, and compares | They answer under different headers. In a busy folder they never agree, and when they do she cannot tell whose header is the honest one. Moments and the feed's positions need that. |
| The same, under a header that she names | A member would have to keep every recent state. |
| **One server answers, and f+1 members check its proof and sign the result** | Chosen. A member needs no state for that, and the result is exact for one header, so the client above its core did not change. Any secondary can serve it. |

A read costs a round trip to the nearest other member, and each member a check and a signature. The identity key signs, since the reads part has it, and a voting key may be in a slow device. It is not replaced at each epoch, so only the newest committee's signatures count.

## A hash is no key

Chunks are kept by project and hash, and a former member may know a hash.

**Reading.** The request names the file, its content's root and an offset, and the server walks the indexes on its disk. A version's number would spare the search of the history, but a download knows only its content, and 20 callers would have changed.

**Saving.** She could save a known hash in her folder, and read it back.

| option | why not |
|---|---|
| She sends each chunk to every member | Four times an instrument's uplink. |
| A keyed hash of each chunk as proof that she has it | Both sides hash everything twice. |
| **The member that took the chunk tells the others** | Chosen. Its word is enough, since a dishonest member can leak a plain project anyway. The client does not know that it is a guest's. |

In a first draft only that member told the others. A liar could have told a different two for each chunk, so that no honest member ever had all the notes. Now each repeats what it knows when it is offered the chunk.

## Links

The first draft made a link an ordinary guest. But strangers share its key. One who dropped a file could then replace another's for a day, and a link to a folder showed every file that had been deleted from it. Hence rule W29.

At first "before the link" compared times, and only the server judged a listing. Now each ring notes its own height with the grant, and the lookups themselves keep to it: [LH2](bugs/LH2.md) and [LH1](bugs/LH1.md) have the options.

## What is left

- A guest's fresh read is two round trips in a row. The attestations and the signatures could be asked for together.
- All members are sent each proof, where the nearest f+1 would do.
- A guest's copy sends its bytes again, and her growing file counts whole against a quota.
- No model has these rules.
