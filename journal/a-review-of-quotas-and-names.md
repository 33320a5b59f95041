# A review of quotas, names and old blocks

**Decided:** a ring learns of a restoration from the catalog's log, and a split project is counted after every recovery, whether it is closed or has no limit. This review is model-made, by a model that wrote none of the code.
It covers rules W10 to W18, O4, H3, H7, S6 and E5.

## How the faults were found

Each model in `spec/` checks one feature. `reconciliation.py` has no restoration, `closing.py` has no recovery, and `quota.py` has neither closing nor a lost setting. So the review read the code for what happens where two of them meet.
Every fault below was there, and each has a test that failed before its fix, except the last two, which were found by reading and tested afterwards.

| fault | cause | fix |
|---|---|---|
| A ring that had lost a closing and its restoration confirmed the old name, and never the new one. A client with the old name cached would save into the renamed project. | The log keeps one entry for each record, so the restoration's decision had replaced the closing. The ring saw only what looks like a cancellation. | `News::Restored`. A ring takes it on the grounds on which it would close. A ring that founds the project anew takes the closing from the claim. |
| A ring that had lost a restoration and the next closing confirmed two names. | It was closed already, and kept the earlier attempt, which the next record then named again. | Every later decision that leaves a project closed raises its closure's attempt. |
| A quota of 100 gave shares of 50 and 100. | A closed project has no owners, so a recovery put none of its credit in doubt. The dropped history had restored it, and given that credit away. | Closed projects are in doubt too. |
| A later ring stayed closed after the first ring had lost the limit. The first stayed closed after it had lost the limit's lifting. | Only a ring with a limit took part in a recount. | Every ring does. A first ring with no limit divides 2⁶⁴ − 1, and each ring keeps to the limit that it has. |
| A stolen ring could take the name of a project in use, even from a catalog that had reopened. | Of two projects in use the higher claim won, and a ring states its own claim's number. | The one that the catalog lists wins. |
| A forged decision with the last attempt closed a project beyond any restoration. | A restoration needs a later attempt. | A decision may pass over 2²⁴ attempts at most. |

## Options that were rejected

- **Keep the closing's entry in the log, under a key of its own.** A ring would close and reopen. But a recovered ring may close in another attempt than the record names, and a catalog that is repaired from the registers writes no closing.
- **Open a later ring when it is shown a first ring with no limit.** Any writer could show it a certificate from before the limit was set.
- **Put the limit into the recount's entry.** A stolen first ring could then lift a cap in the other rings (rule W4).
- **Let only a provisional ring close what it has not frozen.** That would end half of KR12. But a later decision moves a removal's entry past the one that reopens the ring, and a catalog's recovery needs it anyway.

The fix of the recounts costs a few requests in each split project with no limit, after a recovery or the upgrade. No save waits for them.
The era's share in the numbers of a project's log was deleted. Epochs leap at a recovery (F6), so it did nothing but bring an overflow forward from 81 years to 49.

## Do old blocks replay?

Reading the diff found no change under the first rules, but nothing tested that beyond one cluster's last blocks. So 59e05953 was built with a hook that wrote out every block of its 261 tests of execution.
That gave 8,689 distinct blocks, with up to 9 MB from each test. All decode, encode to the same bytes, and replay to the same header. The first 40 of each test are now a fixture: 2,095 blocks in 680 kB.

## Left open

KR11 needs the catalog to count an erased ring as frozen, and such a ring has no rights left by which to show that. KR12 needs 2f+1 of the catalog's keys.
In a reconciliation a stolen ring can still ask for any user's revocation. The signers are shown that, and can only refuse the whole order, or stop the ring and pass it over.

## The round's changes of tests

The tests that the cures changed in `execution`, `settings.rs`, `propagation.rs`, `splits.rs`, `keys.rs` and `retention.rs` are as strict as before, but where a promise was reworded. Two in `lost_names.rs` were looser, and are strict again: one took any failure of a creation for the right one, and one had dropped its copy by id. One test of joiners had failed since H7, and now names the new epoch.
K43's expected failure runs 20 seeds, so its fix must pass them all. The model's `catalog-claims` breaks a new property, which the true rules must keep too.

`a_leader_cannot_keep_its_backoff_by_making_some_blocks_slow` was run with seeds 0 to 19, and with its filter ended when the leader is muted, so that only one member is faulty. Of 80 cases, two passed its limit of 1,500 ms, by 15 and 53 ms.
So most of its other failures are the test's second fault, and the limit has little slack. The test was not changed.
