# CU2: a replay brought erased bytes to a member that never had them

**State:** narrowed

## How it showed

A model, testing [the replay](../replaying-from-disk.md), saved and erased a small file while a member was away. Its bytes were then in that member's pack and log. No reader was served them, and no release had this.

## Cause

A sender attached any chunk that it kept, and keeps an erased one until its next pass. The check since the mark would have fetched it too.

## Fix

Kept blocks have their outcomes, so a sender can ask its state whether each save's version was erased, and leave that content out. That costs it a lookup in the map for each save.
The check since the mark gives way to a full pass if it lacks an erased version's content. It cannot just pass over that, which may have been moved to another name first.

## What is left

A block of the last 30 s goes whole. A member that was only paused, and not restarted, fetches each large save as it replays it, before it learns of the erasure. Content that was moved, and erased under its new name, is still sent.
On every member, a small chunk that is collected stays in its pack until that is rewritten.

## Tests

`a_replay_brings_no_erased_bytes_though_the_peers_have_yet_to_collect_them` in the simulator. `a_member_that_returns_just_after_an_erasure_is_sent_no_erased_bytes` is expected to fail. The other cases that are left have no test.
