# FS11: a nearly full survivor gave up a file's last readable version

**State:** fixed

## How it showed

A model found it, trying to break [CO29](CO29.md)'s fix with a survivor just under its reserve.

## Cause

There were two.

1. On a nearly full disk a state transfer fetches no content. So it never learnt that some was lacking, and the member set nothing aside.
2. With that mended, the simulator passed and the script still failed. The real survivor's `versions.tsv` said *no room*: since [FR2](FR2.md), replaced versions get half of the room above the reserve, which was none. The reconciliation then collected the bytes. The simulator's disk has no such limit.

## Fix

1. A transfer reports that it lacks content whenever it has no room for some.
2. What does not fit stays in the packs. The folder's file `waiting-for-room` lists its chunks, and each start pins them. The store completes the folder once all the rest fits into half of the room, and lets go if the operator deletes the folder. The nameless chunks of a lost state had the same limit, and now wait too.

## What else was weighed

- **Letting the copies use some of the reserve.** That passes the script, whose file has 200 bytes, and loses any large one.
- **Copying whatever fits at each look.** Each look would take half of what the last had left, down to the reserve, which is FR2 again.

## Cost

In a recovery, such a member may set aside versions whose successors are whole elsewhere. Their space is no longer freed until the operator acts. A set-aside folder may have one more file, and the server keeps 8 bytes in memory for each chunk in it.

## Tests

`set_aside::a_nearly_full_survivor_sets_its_version_aside_too` in `sim/tests/seats`, and `what_had_no_room_is_pinned_at_a_start_until_it_is_copied_or_its_folder_is_deleted` in `store/src/set_aside.rs`. Planted: `a-full-survivors-copy-lacks-nothing` and `what-had-no-room-is-not-pinned`.
