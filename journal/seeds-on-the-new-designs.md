# Seeds on the new designs

**Decided:** a job ends once the catalog has its announcement, whoever made it. A storm that meets [KR62](bugs/KR62.md) still fails.
**Status:** holds. **Code:** `admin/src/operator.rs`, `sim/src/storm/healed.rs`. A model ran and diagnosed all of this, and nobody has reviewed it.

## The run

Leases, levels, caches and the new pacemaker had been merged, and never stormed together. The seeds count from 20000000, in blocks of 20. Of each ten blocks, four are of `any`, two of `upgrades`, and one of each other kind. About a third of the storms have f = 2.

| commit | any | upgrades | forgeries | disasters | handovers | full disks | all | failed |
|---|---|---|---|---|---|---|---|---|
| de8b3ac3 | 1,360 | 680 | 340 | 340 | 340 | 340 | 3,400 | 6 |
| 875a600d, before its last rebase | 2,660 | 1,320 | 660 | 660 | 660 | 660 | 6,620 | 4 |
| ff61fa3f, after the last fix | 1,160 | 560 | 300 | 260 | 300 | 280 | 2,860 | 2 |

In 12,880 storms, with 2,974,809 updates, none lost data or gave a wrong answer. Each failure was replayed.

| seeds | cause | |
|---|---|---|
| 20001542 and 20002254, and before the run 70 and 9000225 | A liar mutated its own heartbeat to the highest view, and its second attack added to that. The overflow was in the adversary, which does not ship. | fixed |
| 20006597 | A faulty leader left out a repeated announcement. | fixed |
| 20008194 | Rule R1 left the catalog to the operator, and the storm tried to upgrade without calling her. | the check was wrong |
| 20000506, 20000577, 20001603, 20003297, 20005299, 20009216, 20010047, 20010606 | KR62. In each, a listing began at a power cut, one ring's roll call never ended, and the other rings voted 10.2 to 10.4 s later. | a limit in the manual |

## A repeated announcement

A job announces each ring that the catalog lacked when the job began. If another has done that meanwhile, as the balancer does, the request changes nothing, and so counts as a stranger's.
A leader can keep one member's room for strangers full of junk. With one accomplice, too few members then complain, and the command failed after 90 s with its work done.

| option | verdict |
|---|---|
| Give such a request an account of its own | Anyone could fill that with old announcements. |
| Start the storm's operator from the catalog's latest directory | It would hide a race that a real command can lose. |
| Read the catalog before each announcement | It adds a read to every move, and the race remains. |
| **Read it after an attempt that got no answer** | Chosen. Only a job that is already failing pays, with 30 s for each ring. |

## Why KR62 still fails a storm

It is one storm in 1,600, and the check runs over 300. So about one change in five to the servers' messages may turn a fixed seed red by luck. Replay it: the signs are in the table above.
An excuse for it was [once taken out](judging-changed-tests.md), and the cure is a longer timeout for reads, which changes a promise. We did neither.

## Next steps

1. A storm's load only saves, deletes, reads and lists. It has no moves, snapshots, leases, folder grants, links or publications, so these seeds say nothing of those.
2. Every ring in a storm is small and lightly loaded, so they say little of the rate, or of a state that is larger than memory.
