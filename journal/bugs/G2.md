# G2: a frame of 8 MiB decoded to 227 MB, and waited for its turn counted as 8 MiB

**State:** narrowed

## How it showed

A stranger took a primary to 1,049 MiB, and one lying secondary took another to 2,023 MiB and a secondary of 256 MiB to 530 MiB. Each further lying secondary had budgets of its own.

## Cause

Every budget counted a message's size on the wire. A record of 13 bytes took 352 in memory, and messages waited decoded.

## Fix

- `Message::memory_bytes` estimates what a message takes in memory, from the number of its fields. The budgets for arriving frames and the mailboxes count that.
- A frame whose budget has no room for its decoded size is dropped back to its bytes, and waits as those.
- The large kinds of record are boxed, so a frame grows at most 13 times.
- All secondaries share one budget for frames over 64 KiB, and their large frames have 60 s to arrive.

Refusing every frame that grows too much was rejected: a writer could then make an honest leader's block undecodable, with many short labels.

The same attack, with the record that is now the smallest, took the three servers to 485, 507 and 286 MiB in one run. The primaries have 1 GiB.

What remains: each budget lets one frame at a time exceed it, by up to about 100 MiB, so a secondary that is set to 256 MiB can still pass that. The time that a server spends on decoding
a frame that turns out to be malformed is charged to nobody.

## Cost

Each message is walked twice more, without copying; not measured. A secondary's own budget is half of what it was. Three or four lying secondaries can together hold up the other secondaries' large frames
to one server, for a minute at a time.

## Tests

`a_frame_is_counted_at_its_decoded_size` and `all_secondaries_share_a_budget_for_large_frames_and_hold_up_nobody_else` in `net/src/accept/arriving.rs`, `a_message_that_waits_is_counted_at_its_decoded_size` in
`machine/src/inbound/queue.rs`, and `the_items_that_grow_most_are_counted_in_full` in `wire/src/memory.rs`. The planted bugs are `frame-counted-on-the-wire`, `queued-message-counted-on-the-wire` and `secondaries-budgets-add-up`.

## Attacked

Two things took more than was counted. A mailbox counted a message of 100 MiB as one group's part of its pool, so several could wait in each pool. Now one does
(`only_one_message_that_outgrows_a_groups_part_waits_at_a_time`, `outsized-messages-add-up`). And a proof of 261 bytes kept a buffer of 64 KiB, which no estimate saw
(`many_keep_little_more_memory_than_they_fill`, `empty-proof-keeps-its-buffer`). Reading the order in which the budgets are drawn showed no deadlock.

The fuzz target `message` compares each decoded message's allocations with its size on the wire, and with the estimate. It showed that the estimate leaves out a list's spare capacity: 130 records took 33,200 bytes,
and were counted as 27,581. That space is never written, so the estimate was left as it is, and the target allows twice the estimate.

## Primaries

A secondary stops decoding at a limit: see [K32](K32.md). A primary did not, since members sent each other lists of blocks that only the frame's size bounded.
Now a member cuts its answers to both kinds of fetch by their decoded size too. Every server stops decoding at 24 MiB, whatever its memory, and the switch for primaries is gone.
A member does not hold an answer against its sender if the next block may not have fitted. If the blocks under one certificate are too many for a range, they are fetched by hash, as when they exceed a frame.

It costs one more walk of each block that is served. A primary also counts while it decodes a frame of over 500 kB, such as a chunk or a full proposal. Neither was timed.

The tests are `no_frame_takes_more_than_a_small_primary_has_for_all_frames`, and `blocks_that_grow_most_when_decoded_come_in_answers_that_a_member_decodes` in `consensus/tests/member/ranges.rs`.
The simulator fails any run in which an honest server sends a message beyond the limit. The planted bugs are `fetch-cut-only-on-the-wire` and `range-cut-only-on-the-wire`.

## What was left

A lying primary could still hold up to 24 MiB in each of its budgets: see [G2a](G2a.md). A client also decodes each reply before it is counted, with the bound of 13 times.

## The first script, run again

It gave no verdict at 71885cc6, since it greets servers with version 1 of the messages, and they speak version 3. Its order was also in the old format, and of a record that is no longer the smallest.
With those changed, the three servers reached 412, 436 and 278 MiB, and 175, 173 and 90 MiB in the control. The script passes, since it allows half as much again as a server's setting. But the secondary is set to 256 MiB, so what is still open does show.
