# KH20i: a ring that a limit once left no room needs the project's other rings for its next save

**State:** fixed, by [a recount](../dividing-a-quota.md). What follows is about the rules before that.

## How it showed

While trying to break the fix of [KH20h](KH20h.md), which caused it. In a test of the rules, two rings held 50 bytes each and a quota of 100 was divided. One deleted everything, and still refused a save of one byte.
A client ends that refusal by reading every ring of the project, so it fails with exit code 5 while one of them is down. That breaks promise P37.

With real servers on a heavily loaded machine, 150 saves went at once to three such rings, under both a quota and a cap, with 0.3% to spare. In three runs, 19 to 33 of them got no hold in 20 s and exited with 5.
They were saved when they were sent again. None failed with one limit, or with 12% to spare.

## Cause

Rule W15 marks a ring whose new share leaves it no room, and only a writer who has read every ring ends the mark. That happens if the project is over the limit or exactly at it, or if it only looks so because
the halves of a split still count each other's files.

## Fix

None, and none was written. A ring cannot tell by itself whether another is still over its share, so after a real excess it must either ask or let the project grow beyond its limit. KH20h's fix stays, since that was a wrong answer and this is a delay.
The case of a project that was exactly full could be mended if a division said whether it was short, which is a change of format.

## Cost

Nothing is lost, and deletes and saves that take no more room go on. One growing save in that ring while all are up ends it, and so does setting the limit again once there is room.

## Tests

`a_project_that_was_never_over_its_quota_saves_within_a_share_without_its_other_rings` in `execution/tests/execution/room.rs` is expected to fail. It shows the ring's refusal, and not the command.
