# Resuming on evidence

**Decided:** a member whose log may be old asks the ring's followers after a start, and no timer takes the place of an answer. It holds. The code is in
`consensus/src/replica/roll_call.rs`, and the rules are R1 and R2.

## The problem

Members that started together went on once all had answered, or once 2f had and a minute had passed. Both are guesses.

- With all four primaries put back to snapshots, real servers forked within 3 s, and `keel status` said that all was well. Four secondaries knew better, and nobody asked them.
- With two put back and the intact member silent for a minute, version 1 was saved twice ([B13](bugs/B13.md)).
- After an ordinary power cut with one dead member, the ring waited that minute for nothing ([B13a](bugs/B13a.md)). The storms had 102 lines to excuse it.

## Options

| option | result |
|---|---|
| Wait for ever in place of the minute | Ends B13. But one silent liar stops a ring after any power cut, and a restore of all members still forks. |
| The file `born`, as before | Blind to snapshots of a device, and to a restore of all members. Its way out, deleting the file, began no era. |
| Ask the followers | Chosen. A certificate proves itself, so a liar can only be silent or old. An idle ring certifies each second, so a follower need not have seen the save. |

## What we got wrong first

**10 s for a silent server.** That was the plan. It is also a client's whole patience, so a command that began as the power returned failed: 3 of the 180 storms, and one each of those with handovers and full disks.
With 5 s all passed, with no change to their limits. The price is that an intact member has 5 s to speak, where it had 60, if the snapshots are newer than all that the followers know.

**"The operator's way out is a recovery."** It was not one. A recovery that keeps a silent member's seat leaves the others waiting in the new epoch too. An order now ends the wait, but only if it is dated after the member's start.
Without the date, the model restores a member once more and hands it the old order (`R1-new-order`). A voting key made since the start would need no clock, but each long wait would then add a key, and a second signature for each batch.

**Deleting `born` lost a real piece of evidence.** If the machine has not rebooted, its count of the log's records proves a restore. That used to mark the folder as a copy. It now costs the keys at once, like any other proof of a lost vote.
So copied folders are caught even in a cluster with no secondaries.

**A follower has versions without their bytes.** After a restore of all members the recovery goes on from a follower's header, and `recover` then failed, waiting for content that nobody has. It now succeeds and counts those versions,
and a read of one says that it is lost. Going on from the backups would leave every file readable, but would undo deletes and changes of rights. The operator can still choose that, by naming the secondaries.

## Cost

Each start sends one more message to up to two secondaries a site, for each ring. After a joint reboot, a dead secondary costs 5 s. A cluster with no secondaries needs the operator after a joint reboot with a dead member, where it needed a minute.

If the secondaries are restored too, nothing can show it. The runbook has the operator remove the vote logs then.
