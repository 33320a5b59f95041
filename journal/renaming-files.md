# Renaming files

**Decided.** Within a ring, `keel mv` is one request, `Op::Move`, of up to 256 files. It names the latest version at every source and every
destination, and applies whole or not at all (`execution/src/moves.rs`). The collector meets the content that moves during its walk
(`chunks/src/reconcile/`). Between rings or projects a move is still a copy and a delete, and the command says so.
**Status:** holds.

## The problem

A move was a save and then a delete, for each file. A reader could see both names, or half a folder under each. Two moves of one file at once could
leave two copies. The save had no condition, so it replaced whatever someone had just saved at the destination.

## Options

These were weighed by reading, and none was timed.

| option | |
|---|---|
| Rename a prefix, whatever is under it | Paths are the map's keys, so the work has no bound. It would also move files that the user has not seen. |
| One file to a request | Bounded, but no folder ever moves in one step. |
| **A list of files, with a limit** | Chosen. At 256 files a request weighs about 3 MB, so four of them fill a batch. |
| Two-phase commit between rings | Readers of two rings see no one instant anyway, so it would lock files and still not be atomic to them. |

The quota is checked once, for the whole list, before anything is written. That took splitting a save into a plan and its application. A check for each file
would have refused half a move. A project that keeps no history can move files even when it is over its quota.

## What it did to the collector

The collector walks the versions in order of path, and relied on one fact: content gets to a new path only by a save, which carries it or has a lease on it.
A move has neither. Move `z` to `a` while the walk is at `m`, in a project that keeps no history, and the walk meets that content under neither name. Every member
could then discard a file that was saved. This was found by reading the collector's list of reasons before writing the move. With the defence taken out,
`content_that_moves_behind_a_reconciliation_is_spared` loses the chunk in the simulator.

Leasing the content again, as after a save, would make a request of a hundred bytes write a lease for each chunk of a 100 GB file. Instead, a walk that is under way notes
what moves, and goes through that at its end. Moves after that need no note, since they can only move what is safe already. So a stream of moves cannot keep a walk from ending.
The request repeats each file's content, so that the collector can read it from the block, and the ring refuses a move that names the wrong content.
