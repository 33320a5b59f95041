# Settling a split

**Decided:** a ledger has a correction, so that a split project's totals are right from its first block (rule S9). A ring with upkeep left makes empty blocks for it (rule X13).
**Status:** holds. **Code:** `proof/src/files/ledger.rs`, `proof/src/state/halves.rs`, `execution/src/backlog.rs`.

## The problem

Both halves of a split begin with the whole map and the whole ledger, and each dropped 2,048 of the other's entries a second. With 5 million files that took 24 minutes, during which the project showed up to twice its files, and could not be removed.
An idle ring also expired only 280 versions a second, since it made one block a second.

## Counting once

| option | verdict |
|---|---|
| Totals in each branch of the map | A split could then cut the tree and the ledger in one step. It changes every node's bytes, and so every verifier and stored proof. |
| Count one half before the split | Saves must then keep two ledgers, and the split waits for a walk. |
| Say that the count is not known yet | A weaker promise, for as long as the walk takes. |
| **A correction in each ledger** | Chosen. The parent goes on answering for all that it had at the split, and each half for its own later changes. Nothing is walked, and nested splits need nothing more. |

The corrections of a project add up to nothing once all its rings have shed. A client then ignores them. Otherwise a ring that had lost its whole state would leave the project's count wrong for good.
Such a project, or one that split under an earlier ruleset and had not settled by its next split, can still be miscounted during later splits.

## Shedding sooner

| option | verdict |
|---|---|
| More entries in the one block of each second | 50,000 cold entries would stop the ring for most of each second. |
| A share of every block | A ring splits because it is busy, and its saves would pay. |
| **Quiet blocks** | Chosen. Only a ring that has had no request for 20 ms does more, and a save waits behind one step. A busy ring sheds as slowly as before, which now costs only disk space. |

A step also got cheaper. It cuts its entries out as one range, writes the ledger once, and takes the latest versions from its cursor. Another ring's whole project goes a section at a time.
A quiet block runs on a worker, since on the loop a cold step would hold up every ring of the server.

**A wrong guess:** we had the dry run of upkeep fetch each step ahead. It ran beside the real step and not before it, and added two fifths to its processor time.
