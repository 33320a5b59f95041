# KC2c: a member that is behind and has almost no space frees none, whatever is deleted

**State:** open

## How it showed

While trying to break the fix of [KC2a](KC2a.md), which caused it. In the test, a member with 50 kB free misses one small file. The others then delete 20 MB, and the member keeps them for good.
Without that fix it copies the state and collects them. This breaks promise P42.

Storm 5030334 of the full disks, at ed69f080, fails "honest members vote again" in this wait. The storm itself left the disk full: s1 was backed up at 2.23 s, while its disk held only 170,091 bytes, and rolled back
after the space had been returned. A simulated backup includes the disk's size, so the healing missed it. s1 voted in the catalog, but logged "Stopped copying a state, since the disk is almost full" in its three other rings, at 6.4, 17.5 and 21.5 s.
At 6e88ab5e, storms 6305257, 6305273 and 6306051 left a disk full in the same way. All three end clean if the healing gives every disk its size back, which the storms still do not do.
In the first, the member fetched the same blocks again in every round trip for 17 s, since it had no room to execute them.

## Cause

A member that is behind learns of a delete only by copying the state, and with under a thirty-second of its reserve free, at most 64 MiB, it waits for room first.

## Fix

None, and none was written. A copy needs some room, so a lower bound only narrows the case. The last of the disk is also what the log and the index live on.
KC2a's fix stays, since without it a copy that does not fit stops the server in all its rings.

Three later designs were weighed, and none was built.

- Let a copy use half of whatever is free. That passes the test, but a member that copies again and again would reach 0 and stop in all its rings.
- Drop the ring's state, and copy it anew. That frees only the nodes, and names never go, so the new state is seldom smaller.
- Drop the ring's content, on the grounds on which a leaver may (rules M2 and M3): 2f+1 other members have read all of it back, and their history includes this member's. This one would work.
  It must also hold for every ring that shares the project's chunks, and must spare the receipts' leases.

## Cost

The member does not vote in that ring, and its log says why. It goes on once someone frees 64 MiB, and a little more for the copy. Nothing is lost. Members that are not behind still delete and collect with no space at all, as far as the simulator shows, whose disks refuse no write.

## Tests

In `sim/tests/seats/full_disks.rs`: `a_member_that_is_behind_and_has_almost_no_space_collects_what_the_others_have_deleted`, which is expected to fail, and `a_ring_with_no_space_at_all_deletes_and_collects`.
