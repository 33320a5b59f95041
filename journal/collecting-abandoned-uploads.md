# Collecting abandoned uploads

**Decided:** an uploaded chunk is leased in its ring's time, and is collected once the lease has ended and no version names it.
**Status:** holds. [A later entry](expiring-and-collecting.md) shortens the lease and collects more. **Code:** `chunks/`.

Chunks reach the members before the update that names them, and the update may never come. A member has to free
them some day, and must never free one that a saved version needs. The dangerous case is a member that has given
a receipt and not yet heard of the save that rests on it. These options were weighed on paper; only the last was built.

| where a member remembers its promises | why not |
|---|---|
| a list of receipts in memory | a restart forgets it, and it says nothing of an upload that is still going |
| that, plus one time on disk that no receipt outlasts | survives a restart, but still loses the first hour of a long upload |
| a count of references for each chunk | one lost or repeated update is wrong for ever, and a copied state brings no counts |
| **a lease on each chunk, in the store's index** | costs an index entry for each chunk, and a sync of the index for each receipt |

A chunk is leased for 48 hours of its ring's time whenever it is put or offered, and a receipt lasted 24
([now five minutes](expiring-and-collecting.md#two-leases)). A reconciliation
notes the time of the latest certified header, goes through every version, and then discards the chunks whose lease
ended before that time and that no version named. A save that rests on a receipt is stamped no later than the receipt's
end, so it is in the state that the reconciliation reads. The member's own clock is never consulted: one that is cut off
collects nothing new, however long it waits.

The same pass fetches whatever a version needs and the member lacks. That made it the fall-back for everything else:
after a restart, a copied state, a full queue or a fetch that failed, the chunks part only has to ask for a reconciliation.

The chunks that are needed are marked in 2^27 bits, so memory does not grow with the files. A false mark only spares
a chunk until the next pass, which has another salt.

To see that the tests bite, we planted three bugs, one at a time: collecting by the member's own clock, ignoring the
marks, and giving a receipt before the sync. Each failed one test in `crates/sim/tests/content.rs`.

## What it does not collect

At first it left small chunks, unleased ones and those of a split project. [It takes them now](expiring-and-collecting.md). It still leaves:

- The last few tens of megabytes written, until the store has indexed them, which takes more writes or a restart.
- Anything that was uploaded and not saved, within 48 hours. Until there are quotas on uploads, a writer can fill the members' disks for that long.
  They then decline new content, and keep voting.

An upload that takes longer than 48 hours may lose its first chunks. It then fails, and saves nothing.
