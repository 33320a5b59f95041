# RC1: a follower that copied a state across a change of leader set its whole cache aside

**State:** fixed. A model found it, running rings of seven against an independent record. [CO40](CO40.md)'s fix caused it.

## How it showed

A site was restarted. Its secondary listed every version of the ring in `data/set-aside`, and copied its cache there. 93 MB of cache filled a disk of 160 MiB, and the server stopped.

## Cause

The mirror compared the terms of the two states in the poll that wrote the copy's last nodes. A write can be read only after its poll, so the copy had no root yet, and a term that cannot be read may differ.

## Fix

The comparison waits for the next poll. What a secondary really must set aside takes at most half of its room.

## What else was weighed

The finder proposed that only our own unreadable term should count as a fork. Then one bad read of the copy, on a ring that really has forked, would delete confirmed saves. The other mistake costs some room, which is now bounded.

## Tests

`a_follower_that_copies_a_state_across_a_change_of_leader_sets_nothing_aside` in `sim/tests/seats/set_aside.rs`.
