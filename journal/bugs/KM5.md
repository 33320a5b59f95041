# KM5: after splits, saves were refused as over a quota that was mostly free

**State:** fixed

## How it showed

A project with a quota of 10 MB and names that grow was split five times by the policy, and was refused at 2.2 MB. Its owner could not mend that.

## Cause

Each split halved the room of the ring that took the new names, and only a new division moved room.

## Fix

Rule W10. A client that is refused reads the project's ledgers, has the rings with most room give up half of it or what is needed, and shows that to the full ring. It then submits the refused request's successor.
It says "over its quota" only if no ring has the room, and none is on its way between two. If it cannot tell, or other writers keep taking the room, it says so and exits with 5.

A new division by any writer would have been simpler, but she could then fill each ring in turn with the whole cap.

A division that came while both halves of a split still counted each other's files lost their size for good, since each half gave that room up again as it shed them. It no longer does. The rest of that was [KM5a](KM5a.md).

## Cost

A save that finds its ring full takes two more requests and about ten reads for each ring that gives room, and needs the catalog and all of the project's rings. In a split project a true refusal takes four requests, and reads of every ring for each. Two new requests, a query and two bytes in a ledger. A split can still round one byte away.

## Tests

`a_split_project_can_use_all_of_its_quota_in_any_ring_and_no_more` and `room_that_a_writer_left_between_two_rings_is_not_lost` in `cli/tests/cluster/settings.rs`, and `execution/tests/execution/room.rs`. The planted bugs begin with `w10-`.

## Attacked

**Broken twice, and mended.** One `cp -r` of 400 files and 800 kB into one of six rings, under a quota of 1 MB, left 32 files unsaved and exited with 5. Saves that are refused together all ask for the same half of the richest ring's
room, and each has only three successors. Before its last, a save that has found room twice and lost it to others now brings all of the project's room. The other rings must then fetch theirs back.

In the check of the promises, saves that raced in two rings passed the last room to and fro, and all exited with 5, where one should have saved and the rest exited with 6. The rings now take turns at that last attempt, which costs
a save up to 15 s, and the verdict goes by what the rings hold and moves nothing. Holds have since replaced the turns: see [KM5b](KM5b.md).

A client also had a ring give room that the other could not take, since that had missed or refused a division. Each refused save then emptied the rings that still worked. The client now compares the divisions first, which costs two reads.

Tests: `many_saves_at_once_can_use_all_of_a_split_projects_quota` and `a_ring_gives_no_room_to_one_that_cannot_take_it` in `cli/tests/cluster/settings.rs`.
Planted: `w10-crowd-gets-too-little-room`, `w10-room-given-under-another-division`.
