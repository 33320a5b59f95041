# A review of names, quotas and disks

This model-made review covers deleted names (rule Q7), what a quota counts (W19, W20), leases with owners, full disks, spilled places and the allocators.
Most of it was reading. It found no lost data and no wrong answer.

## Fixed: a copy timed out in a split project that still had room

Saves near a split project's quota once said "try again", and the test's workload was then changed. One copy of the first workload, 380 empty files, passed. Four at once, by one user, showed the cause.

Each of a copy's saves found its ring's share full, and each collected credit for itself. That takes two requests with proofs, and a server takes only 100 kB of those a second from one user. So all of them timed out.
Now one save collects for its client and project. The others wait for it, read the accounts, and go on if there is enough or no more to be had.

| four copies, each into a quota of 40 kB | files saved | room left | exit code | time |
|---|---|---|---|---|
| before | 246 to 259 | 5 to 10 kB | 5, with unknown outcomes | 44 to 76 s |
| after | 272 | 279 bytes | 6, over its quota | 6 to 7 s |

Each row is one run on a crowded machine. `w12_copies_fill_their_split_projects_before_they_are_told_that_those_are_full` has the same workload.
A plain mutex was not built, since each waiting save would then make its fresh reads in turn. Several processes of one user still collect separately.

The first guess was wrong: that a hold was too small, because an old ledger still showed names as free. That ledger is now read fresh, but no test shows the case.
A save can still be told to try again if the ring's names pass their free 64 KiB between its hold and its last attempt.

In the first run after the fix, six tests failed while the machine's load was over 400. Five had no quorum in a step that saves nothing. In the sixth a file was sent before it was refused, which a late ledger allows. All passed unchanged in one more run.

## Open: deleted names fill a quota (KR86)

A project of scratch files ends up full though it keeps nothing. A refund would let a writer fill the disks again, and dropping a name would use its numbers twice.
The cure is to drop old deleted names and start new files above the highest number that was dropped. That changes feeds, conditions and the number of a first version, so it was not attempted.

## What held, by reading

- Each reader of the files' section also reads the deleted names, except the choice of a split's boundary, which needs only live files.
- A moment's serial number comes from the nodes that the lookup verified, so a liar cannot raise it to hide a delete.
- A common start is compared only if it names the file's latest content, and each index is checked against its parent. A new test sends impossible sizes and depths.
- An owner's save ends only uploads' leases. A receipt's lease never gets shorter.
- A full member still executes the blocks that it held before a restart.
- The collector moves nodes by their segment's own table, so a lost place deletes no live node. A failed read in a merge hides up to 6,400 places until they are copied or the server restarts.
- Each block goes back to the allocator that made it, with the layout that it was made with.

## Small gaps

- S3's delete of an absent object in a versioned bucket adds a name. A full project refuses it, and a member with a full disk still executes it.
- An upload that is saved under another name counts against its writer's bound until its lease ends or she is idle.

## Changed tests

- K30, K20, KM7d and KC2b lost only their marks. The changed tests of execution are still exact.
- G2's helper counts an oversized frame as not taken, which is the promise.
- K32's test has the same liars and bound, but does not get itself throttled. K73's has the same bound on 170,000 saves or more, in 20 s and not 60. A fast machine made more saves before.
