# CO38: small files drive a primary with a very small disk to 0 bytes

**State:** open. A model found it, testing the core.

## How it showed

Files of 50 kB were saved until four disks of 200 MiB were full. One member ran out of space, stopped, and did not start again. Disks of 1 and 2 GiB did not run out.

## Cause

Only partly known. A quarter of such a disk's reserve is 5 MiB. A small file is written twice, to the log and to a pack, and the dead member's log had 29 to 43 MB. It dies within a second or so of a change of leader, mostly while it fetches blocks.
The likeliest cause is that a member just above the limit executes its backlog at once: the free space that it looks at does not count the writes that are queued.

## What was tried

The tester's guess was that blocks are logged again in each view. The simulator confirmed one such way: a leader with an exhausted disk proposed the saves in its pool again, 33 times in 20 s. It now drops them, as it would refuse a new one. That change stays.

It did not cure the bug. The script showed it in 4 runs of 7 before, and in 4 of 8 after.

A fix must probably count queued chunks and log records as used. That changes when every member executes, and there was no time to test it.

## Tests

`audit/bugs/CO38.py`. For the leader's part, `a_leader_with_an_exhausted_disk_proposes_no_save_that_it_had_pooled` in `sim/tests/seats/full_disks.rs`. Planted: `an-exhausted-leader-proposes-saves`.
