# Publishing in one block

**Decided:** changes are staged one by one, and one small request makes them all in one block. Any write in the folder ends the publication. This holds.
The code is in `execution/src/publications.rs` and `cli/src/commands/user/publish.rs`. The rules are U1 to U4.

## The problem

While 5,000 files were replaced, 22 of 33 listings showed a mixture. One request cannot carry 10,000 files with their receipts.

## The options

| design | why not |
|---|---|
| Switch a pointer, and merge later | The switch is cheap, but every read, listing and save must look in two places for good. |
| Only snapshots | Readers must learn a new address for each release. It remains the way for more files, or several rings. |
| **Stage, then apply in one block** | Chosen. Nothing else has to know of it, but the block's work grows with the changes, so they have a limit. |

## Wrong guesses

- **A condition on each staged file is not enough.** Two publishers whose names differ both win, and leave a folder that neither has. `spec/publishing.py` has that run. Ending the publication at any write is also cheaper to check.
- **Staged content could slip behind the collector's walk,** as a renamed file's can. Walking the staged part first mends that with no new record.
- **The request is small, so it weighed one save,** and its block ran on the thread that all of a server's rings share. Its true weight would fill the leader's window, and hold other projects up for a round. It weighs 64 saves.

## Costs

`cargo run -p keel-execution --example snapshot_cost` times the block, in a project of a million files. In the dev profile on a busy machine, it took 119 ms for 10,000 changes and 190 ms for 21,000.
With glibc's allocator in place of the server's, 45% of the time went to allocation, and the figures were up to twice those. The leader executes the block before the members do, so a save in the same ring can wait twice that time.

In the lab's 24 servers, with a dev build, three publications of 10,000 small files took 3.2 to 4.6 s. None of 65 listings from Tokyo was mixed. Another project's saves took about 150 ms,
and the slowest in each run 230, 249 and 340 ms. With eight times as many runnable threads as cores, the slowest took 1.6 s.

The limit of 21,000 lets 10,000 files replace 10,000 with other names, with their folders.
