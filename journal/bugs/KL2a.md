# KL2a: a read error in the vote log passed for a torn write

**State:** fixed

## How it showed

A log had two synced votes, and its header was one group behind, as after a power cut. The device could not read the second vote. The store started with the first vote, and so with its key.

## Cause

The fix of [KL2](KL2.md) read unreadable pages as zeros, so that a failed sync would not cost the log. But a header is written after its group's sync, and so cannot tell whether the group after it was synced.

That fix also cuts the index's journal at an unreadable page. The chunks that were then found again in the packs had lost their leases, and could be collected at once.

## Fix

A segment with a page that fails to read twice is damage again: the log is set aside, with its key. Only the process whose sync fails knows that nothing rests on the group, so it cuts the group off before it stops.
Every chunk that a start finds beyond the index, and without a lease, counts as one whose lease was lost.

## Cost

A server that is killed between a failed sync and that cut, or whose cut fails, may need a new voting key. Garbage among the chunks that were not yet indexed at a stop stays for 48 hours longer.

## Tests

In the store's tests: `a_read_error_in_the_last_vote_does_not_pass_for_a_torn_write`, which needs a loop device, and `chunks_that_the_index_has_forgotten_are_not_taken_for_unleased`.
The planted bugs are `read-error-passes-for-a-torn-write`, `failed-sync-costs-the-whole-log` and `forgotten-chunks-count-as-unleased`.
