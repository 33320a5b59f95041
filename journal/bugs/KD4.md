# KD4: one secondary could keep a client checking signatures

**State:** fixed

## How it showed

A secondary replied to a read with 5,000 messages of 64 forged answers each. `keel cat` hung past its timeout, and then failed.

## Cause

The client checked every reply that named an open task, whoever sent it and however often. Its link also went from frame to frame without yielding.

## Fix

A task checks at most 8 replies from a server for each message that it has sent there (`client/src/core/owed.rs`). The rest are dropped unchecked, but for refusals with nothing to verify. So the work follows the client's own
requests, for every kind of task, and also for replies that are costly but no provable lie. Each frame now counts towards the link's turn on its thread.

A liar's link is not closed. What it sends is still read and decoded, at a cost in proportion to its bytes.

## Cost

A small map for each open operation.

## Tests

`noisy_secondary::one_lying_secondary_cannot_make_a_read_fail` in `cli/tests/cluster`, and `reads::a_server_has_only_a_few_replies_checked_and_none_unless_it_was_asked` in `client/tests/core`.
Planted: `every-reply-is-checked`. The simulator's test of a retired ring's stolen keys now sends its forgery from the server that was asked, since any other's is dropped.
