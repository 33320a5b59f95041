# FS10: one unreadable file of one ring's map kept a primary out of all its rings

**State:** fixed. The fix of [FS4](FS4.md) caused it.

## How it showed

A model, trying to break that fix, restarted a member with a lasting read error under one ring's root, while another member was down. It ended at each start, so every ring that the two shared stopped.

## Cause

FS4's fix refused the start, since a member that seems to have no state lets a recovery replace it. But peers could have supplied that state, and the other rings did not need it.

## Fix

An unreadable root is now like any other unreadable node. The primary starts with that checkpoint, finds it damaged, and copies it from a peer. If nobody has it, it reads its own again and replays its log ([FS5](FS5.md)). No state is dropped until it has been read and set aside ([CO6a](CO6a.md)).

A segment that the start has listed, and then cannot find, counts as unreadable too. The tester saw a ring stay stopped after a passing `ENOENT`.

A thread reads again each segment that the start could read only in part, with pauses of ten times the last try. It gives up once the collector has walked a whole map without the rest.

The start is still refused if a ring is known neither from `founding.keel` nor from the catalog's map, which cannot be read.

The same mistake was in `Dropped::beside`, which took an unreadable list of terms for "no fork". It now goes by the header's own term, and counts the heights that it cannot look up as forked. A state that is both unreadable and higher than the one that replaces it still shows no fork.

## What else was considered

- **Starting without that ring.** `recover` would need a new kind of answer, and the ring a restart.
- **A wrong guess of FS4's fix:** that the other rings' checkpoints cannot be verified without the catalog's state. A server keeps its `founding.keel` current.

## Cost

A bad sector is read again, a tenth of the time, until the ring's next checkpoints. A start no longer walks the map.

## Tests

The store's `a_primary_starts_with_a_state_that_it_cannot_read_and_keeps_it`, which replaces the test that demanded the refusal, and `a_forked_state_is_set_aside_though_it_cannot_be_read_when_the_fork_shows`. `a_few_failed_reads_in_a_row_lose_nothing` now demands a whole state with no restart. The simulator's `hide_nodes` now hides a checkpoint's root too.
