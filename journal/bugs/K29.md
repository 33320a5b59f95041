# K29: relayed uploads, cold reads and pulls are not shared out among users

**State:** open

## How it showed

The journal admitted it: uploads of 20 MB/s to each of eight primaries made them send 972 MB/s together. A flood of cold reads delays everyone's.

## Cause

Relays, the queue of prefetches and the content that secondaries pull know no account. Only the message that causes them is charged.

## Fix

None was tried. Each needs a fair queue of its own, and relays need pacing as answers have.

A share of the prefetcher alone would pass the test and make matters worse. A lookup that finds no room is done at once. With a share it would wait behind the flood's 4,096 in the store's queue.

## Tests

`one_readers_cold_lookups_leave_room_for_anothers` in `machine/src/prefetch.rs` is marked as expected to fail. Relays and pulls have no test.
