# A review of eras, terms and restores

A model that wrote none of this code read rules R1, R2, F6 and T1 to T5, and the code for them. It found six faults, which are fixed. The last was known as R1.
Each has a test that failed first. The code is in `machine/src/dropped.rs`, `consensus/src/pbft/vote.rs`, `client/src/core/cluster_view.rs` and `client/src/core/read/query.rs`.

## The last copy of a save was deleted

Two members are restored, the followers know no better, and the intact member is silent for 5 s. The ring goes on in its old era, as the assumptions allow. When the intact member came back it copied the others' state,
and set nothing aside. Only the epoch chain was asked whether a state is dropped, and the chain knows heights but not branches. If the member was above a later recovery's header, it set aside only what was above that header.

The terms already name the branch. A server that replaces its state now compares the two lists of terms, finds by bisection where they part, and sets aside what was born later.
A member that is above the order's header has only that header, and not the other state. If the header's term is not its own at that height, it sets aside every version. Waiting for the copy would be exact, but a leaver never makes one.

A wrong guess: the first test gave the member 20 s, and failed with the fix too. A member on another branch goes on fetching blocks until they are out of reach, which takes a minute. The test now waits, and fails with either half of the fix taken out.

**R1 was the same loss in a leaver.** A member that had lost its seat deleted its state on a certificate alone. Unless that is of its own term, it cannot tell a fork from being behind, which is the usual case.
Setting all aside would fill the disk of every server that leaves. So a member now proves the leaver's mark, as it does a client's (`consensus/src/replica/membership.rs`).

The first plan put the mark in SYNC and the proof in its answer. But that answer's certificate may be ahead of the sender's state, which then cannot prove anything under it, and only a leaver needs the proof. So it has two messages of its own.
The usual leaver needs neither: its last header is in the term of the handover. That shortcut is not taken across a recovery, whose header may be on another branch than the handover.
A header that is lower than the mark counts as proof of a fork only if its epoch is later. In one epoch, a joiner whose order has lapsed may just be ahead of the member that answers.

The proof does not show where the branches part, so all versions are set aside. A bisection over the network would save disk in a case that needs restored disks and a replacement together, and was not built.
A leaver whose own map is damaged has no state to list, and still deletes it.

## A dropped split stopped reads for good

A client refuses a header whose range it knows to be divided (S5). After a recovery had dropped a split, it still knew the child ring, and the catalog goes on listing it. So every answer of the recovered ring was refused, and nobody was told of the loss.
A true split is always of a later epoch than a header that spans it, and a recovery's epoch leaps past a dropped one. So S5 now compares epochs. Disowning the child was weighed: a second split at another key leaves no one ring that covers it.

## One lying leader could hide a loss

T3 took the gap of 5 s in the stamps as proof that restored disks begin a new term. But a member checks only the header that it votes for against its clock. A leader could fill the outage with empty headers 2 s apart, and so make a second chain in one term.
A reader's floor is then passed by height alone, and her read goes backward with no report.

A member now refuses to skip across more than 5 s of one term from before its start, unless its log is known to be whole. The rule could be the same for every member, but then a view whose base took 6 s to fetch could never get a vote.
What is left: disks under 8 s old (the gap, and 3 s for clocks), and a restore of memory too, after which a member does not know that it has started.

## A loss was reported that had not happened

An answer proves at most 8 floors. With more, the first answer stands in for those that it proves, and the read asks again. That stand-in is later than the read's nonce, so a second server that was one header behind gave a fresh answer which lacked it.
Such an answer is now only late. The test of many floors had never reached this path, since one node of the list held all 14 terms. It now puts 100 terms between floors.

## A read could go backward after a loss was accepted

The lost floor had taken the place of all earlier ones. Between giving it up and the next answer the user had none, so a replay from before her kept saves passed. The header that proves a loss now becomes a floor beside the lost one.

## The changed tests

| tests | verdict |
|---|---|
| numbers compared by count, in the simulator's tests and checkers and in the lab's | As strict. Without a recovery they are the same, and `order` also demands one number for each count. |
| the tests of F7 | As strict: a dropped number still replaces and erases nothing, whoever sends it. |
| the changed expectations in `client/tests/core/histories.rs` | Each follows from T4, T5 or F6, and none lets a read return less than was seen. |
| 4 s in place of 59 s for the intact member; late orders that now win | Weaker, by exactly what R1 and F6 give up. |
| the storms' call for the operator | It needs ground truth that half the followers' sites are faulty, and the check must pass afterwards. |
| "is told" in `successors.rs` and in the storms' restore | Too loose: any error with exit code 7 passed, even one that blames servers. They now demand a reported loss. |

In the storms a follower almost always has the later state, so their restores seldom drop a save. The tests in `sim/tests/seats/restores.rs` and `successors.rs` do.

## Read, and found sound

The roll call, the replay of old orders and reservations across splits, numbers in conditions, erasures and rollbacks, the merge of floors, and the conversion of format 5. The profile's files rely on a listing of `seen/` that misses no file which exists throughout
or replaces one that does. A local file system gives that for a small folder. No network file system was tried.
