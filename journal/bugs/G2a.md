# G2a: each lying primary could hold two messages of 24 MiB

**State:** fixed

## How it showed

A model, fixing [G2](G2.md), saw what that fix left. In a test, two liars held four large messages at once, on a server with 16 MiB for all frames.

## Cause

Each primary has two budgets, and one message could exceed each by all that it takes when decoded.

## Fix

A primary's own budget can be exceeded only by a message of up to a frame's 8 MiB. For a larger one, all primaries share one overdraft.
That was twice rejected, since a throttled liar could keep it from the others. So a message has it only while it is offered to the inbox. If it must wait, it is encoded again, and tried half a second later.

## Cost

A message of over 8 MiB that finds both its budget and its queue full is decoded once more for each half second that it waits. With the default memory, an honest one fits its budget.
Each primary still has its two budgets, and a frame beyond each. Those are fixed buffers: without them a liar could keep honest frames from arriving.

## Tests

`lying_primaries_together_hold_no_more_than_the_budget_and_one_message` in `net/src/accept/arriving.rs`, and `a_throttled_primarys_outsized_message_holds_up_no_others_and_is_not_lost` in `net/src/tests.rs`. Planted bugs: `primaries-overdrafts-add-up` and `waiting-message-keeps-the-shared-overdraft`.
