# KC2: a state transfer filled the disk, and the server never started again

**State:** fixed

## How it showed

A primary with 29 MB free was off while 80 MB were saved. It copied the ring, stopped with a full disk, and stopped again at each start. So did a joiner that `keel admin replace` had chosen.

## Cause

Only uploads looked at the reserve. A copy did not, nor did a chunk that had been asked for before the disk filled. A plan never looked at free space.

## Fix

Rule X3. A copy on a nearly full disk takes the state and leaves the content to the chunks part, which fetches it once there is room. Room is checked when a chunk arrives, and not only when it is asked for.
An inventory says whether room was lacking, and such a search does not count towards the three after which a joiner takes its seat.

With that alone, the first reproduction still killed the joiner: the store's queues held more than the 30 MB that its disk reserves. Queued chunks now count as written.

A plan prefers servers with room, makes no optional move to one without, and warns if there is no other. It does not refuse, since a ring's size counts shared chunks twice, and one writer could then block every repair.
The state's own nodes ignored the reserve, which is [KC2a](KC2a.md).

## Cost

A member without room votes while it lacks content, small files included, and `keel status` says so. A joiner that does not fit fills its disk up to the reserve, and waits. An inventory has one more field, and a plan asks each primary one more question.

## Tests

In `sim/tests/seats/full_disks.rs`: `a_copy_stops_at_the_reserve_and_the_member_catches_up_once_there_is_room`, `a_joiner_without_room_takes_no_seat_until_it_has_room` and `a_plan_passes_over_a_server_without_room`.
In the store's tests: `a_queued_chunk_takes_its_room_at_once`. The planted bugs begin with `full-`.
