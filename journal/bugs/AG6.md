# AG6: deleting many small files filled nearly full disks, and no member started again

**State:** fixed

## How it showed

A model found it on release 0.3.0, while testing aged clusters. Four members had disks of 160 MB with 4 MB free. `keel rm -r` of 50,000 empty files, which is the manual's remedy, took every disk to 0.
The servers stopped, and stopped again at each start. This broke promises P40, P42 and P756.

## Cause

Rule X3 went by a request's kind, and exempted deletes. Their log was small, but they rewrote the map's leaves, and those nodes took no space until a checkpoint wrote them all at once.
The collector freed the old leaves only once the archive had grown by a quarter, and two minutes later. It also moved live nodes whatever the free space.

## Fix

- Each block is charged for the nodes that it makes. Between two checkpoints those may take a quarter of the free space, and a leader stops at half of that. The checkpoint then comes early, up to twice a second.
- An empty block is charged too while its ring has a backlog of expiry, and a leader without room makes no quiet blocks. A publication counts as adding names.
- In the last thirty-second of the reserve, blocks may make 256 KiB of nodes for each checkpoint, at the usual pace, and no request may delete several files. An owner can still erase a large file or a project.
- With under half the reserve left, the collector looks at every new state, retires any segment that is a tenth dead, and keeps it only for two more checkpoints. It never moves more than fits.

A charge by the requests' weight was rejected. A delete weighs 8 KiB, which is about right for scattered files and thirty times too much for `rm -r`, so the test's deletes would have needed hundreds of checkpoints.
A checkpoint that waits for room was rejected too, since only checkpoints free anything.

## Cost

The same `rm -r` took 6 s, and the members deposed their leader three times meanwhile, since it held requests back. With under 8 GiB free, a member walks each block's new nodes once.
With under 1 GiB free, it walks its map's branches after every checkpoint, and a reader or a copier of an old state has seconds and not minutes.

## What is left

A server that has reached 0 by other means still needs room before it starts. In the last thirty-second, single deletes that free nothing can still use up the disk, at some kilobytes a checkpoint.
A leader's idle blocks expire versions whatever its room. [KC2c](KC2c.md) is unchanged.

## Tests

In `sim/tests/seats/full_disks.rs`: `deletes_make_no_more_nodes_than_a_disk_has_room_for` and `the_last_margin_of_a_disk_takes_deletes_only_one_by_one`.
In `store/src/nodes/collector.rs`: `dead_nodes_go_at_once_if_room_is_scarce` and `no_node_is_moved_without_room_for_it`. The charge for empty blocks, and for publications, has no test.
