# Opening level 4

**Decided:** ruleset 3 is what 0.3.0 executes, and 5,608 of that release's own blocks pin it. What came after is behind level 4. What a client of 0.3.0 could not verify is behind one more gate, the level of the *oldest clients* that the cluster serves.
**Status:** holds. **Code:** `Founding::oldest_clients`, `Execution::all_clients_know`, `execution/tests/fixtures`.

**The problem.** About 30 fixes were written while ruleset 3 could still change. Then cf968556 became the release. A model went through their changes to `execution`, `proof`, `wire` and every stored format, and sorted them.

| change | where it went |
|---|---|
| A grant's start, which had been put in the middle of its bytes. No stored grant of 0.3.0 would have decoded. | After the stored value, from ruleset 4, and in no answer. An older link goes by its time, as it did. |
| A lease of a project's top, a folder's lease as a guard in a later ring, and one more lookup in each search, which changes when a batch is full | ruleset 4 |
| The first key of the chore that drops old leases | ruleset 4. The pinned sample had been changed, and is back. |
| No folder's record from an adder, and a publication in the batch of its last change | ruleset 4 |
| Lowering old recovery keys | The step from 3 to 4. A later ring's members wait, since a refusal under ruleset 3 would have been a new outcome that a liar could ask for. |
| A third field in `GetKept` | A new message, `GetKeptAs`. |
| A new event in a mount's journal | Format 3, written from level 4. |
| The catalog's open records and rule Q13, a link's named lookups, and a handover to a repeated change of administrators | the oldest clients |

## What old clients cannot verify

A client of 0.3.0 must go on working at level 4. It reads the catalog under a key that it has made up, verifies a record in the catalog's files and not in a copy, and takes only a signature of the very query that it asked.

| option | why not |
|---|---|
| Answer by the version of the link | A server would prove in two ways, and a ring verify both. And it closes nothing, since whoever wants the names runs 0.3.0. |
| Let an old client read the catalog once its connection has shown an enrolled key | Its first read is of the catalog. |
| Give old clients only the records that they name | Each proof is a leaf of 16 others, so a guesser walks the whole catalog. |
| Sign a link's hidden result as the plain query's | One liar could then hide a delete from any other guest. |
| Shut old clients out at `finish` | The manual promises that they go on. |

So these three wait until the cluster serves no client of level 3. That is at level 5, or from the start in a cluster that is founded at level 4, which has never had one. The founding document says which, so execution can depend on it, and nothing asks who the caller is.
The price is that [GS10](bugs/GS10.md), [GS7a](bugs/GS7a.md) and [OP53a](bugs/OP53a.md) stay open in an upgraded cluster for one more release.

**For whoever opens level 5:** the catalog then makes its copies by itself, as the made-up level rehearses. But `Document::format` still marks such a cluster's certificates as 4, and a ring that has kept a lost change takes no order to raise it.

## The roll with the real programs

`cargo xtask long upgrade` now builds 0.3.0, and founds the cluster with it. In one run on a busy machine, eight sites went forward, back and forward, three of each eight by a power cut, and finished with every user on 0.3.0.
None of two steady savers' 1,766 saves failed, and the longest took 0.55 s more than usual. The checker found no broken promise in 15,794 operations.

## The pinned blocks

0.3.0's own tests of execution ran with one added line, which wrote each finished block to a file. The same build then replayed them from the founding document, and left out those whose state a test had set by hand.
They cover only what those tests did. None has an adder's folder or a lease of the top, so each gate also has a test at both levels.

## The clients' paths below level 3

Eleven branches of the clients served rings below the first level. They ran for seconds in a cluster's life, but also whenever a profile's view of a ring was old, and then a save went without its guards.
They are deleted. `User::await_first_level` reads afresh until the ring is known to be there. An update waits only if the known rules lack its operation, so the orders that give a ring its quorum back never do.
`a_profile_that_knows_only_the_first_rules_still_guards_its_first_save` shows it on the archive of 0.1.0.

## One difference that is not behind the level

Under ruleset 3, a hand-made `Guard::Unleased("")` in a project with a lease makes 0.3.0 read the count of leases as a lease, and fail to execute the block. This release applies the update. No client sends that, and no block that 0.3.0 certified can hold it.
To refuse the guard below level 4 would be worse: in a project with no lease 0.3.0 applies it, so such a block may exist, and would then not replay. This comes from reading.
