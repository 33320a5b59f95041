# Deleted names

**Decided:** under ruleset 1 a delete moves its name to part 11 of the project's state, which a listing of the present does not read (rule Q7). It holds. The code is `proof/src/state/latest.rs`.

## The problem

A name's last version is kept for good, so that its numbers go on and the feed can show the delete. A listing fetched and verified each one. One live file took 110 ms to list, and 175 to 225 ms after 100,000 others had been made and deleted.

## Options

| option | verdict |
|---|---|
| Forget a deleted name after a time, and start new names above the highest count forgotten | It alone bounds the state. But counts would have gaps, which rules T2 and N5 read as lost versions, and an old cursor of the feed would miss deletes. Not built. |
| A count of live files in each branch | It changes every node's bytes, and so every verifier. Not built. |
| Leave a delete among the files for some minutes, and then move it | A listing's later pages would need nothing new, until one took longer than that. It adds a timer, and a second write for each delete. Not built. |
| A section of their own, at once | Chosen. |

## The hard part

A listing's later pages show the first page's state, so they need the files that were deleted in between. Reading both sections there would have left every listing of over 1,000 files as slow as before.
The feed already skips each node whose serial number is not above an earlier root's. So a moment now has that number, which the client reads from the first node of the first page's proof, and a snapshot records one.
One walk serves listings and the feed. A listing at a time, and one that asks for deleted names, still read them all. A sparse list of times and serial numbers in the state would cure the first.

With 5,000 deleted names and one file, the proofs take over 500 kB if the names are read. They take under 2 kB for the present, and under 50 kB at a moment or in a snapshot, with one name deleted since.
The last is the price of fetching a node to learn its number: up to 16 nodes at each level.

With real servers on a crowded machine, the one file took 135 ms to list at first, and 195, 150, 170 and 127 ms after 25,000 to 100,000 deletes.

## Cost

A new name is looked up in both sections. If the project has no deleted name, the second lookup ends in the table of sections. A delete, and a save over one, change two trees. The proof that a file is absent has a second path.

## What went wrong

- A branch's key in the deleted names can equal a live file's path. The file was listed, the page ended at that key, and the next page listed the file again. The random test found it, at 223 items for 222.
- The walk that sets a dropped history aside named its sections, and so lost deletes. The audit of the ledger found that.
- The catalog cannot change at all. Invitations and old blocks hold its proofs, which must have exactly the nodes that a lookup fetches. So it keeps its deletes among its files, and a walk of all files fetches what the old cursor did.
- A rollback to an old delete stays among the files. Shedding must meet it before the history, or the count of old versions would saturate at 0 and end one too high.
