# B7c: a `drain` that was given under wrong clocks is not completed by running it again

**State:** fixed

## How it showed

In the check of the promises, a `drain` was given while the primaries' clocks were 400 days ahead. Once they were right, each new run waited for ever for the ring to admit the joiner, which breaks P83. Nothing is lost.

## Cause

Since [B7](B7.md), a ring takes an order for expired if any time that the ring has had since is past its expiry. The command does not know that, and sends the order that its profile has kept, for up to 30 days.

## Fix

Each member's report has its ring's timeline. Before a command uses a kept order again, it judges the order as the rings will. If f+1 members of some ring would take it for expired, the order is made and signed anew.
That holds for every kind of order that a ring executes. The run that was under way while the clocks were wrong still fails, after five minutes without progress.

## Cost

One more survey when a command finds kept orders, which takes 3 s if a primary is down. Reports have a new field.

## Tests

`an_order_that_a_rings_wrong_time_has_passed_is_known_to_need_signing_again` in `sim/tests/seats/moves.rs`, with the planted bug `h5-outlived-order-is-kept`. It covers the judgement, and not the command's call of it, since the tests of the command
cannot set a server's clock. That call was checked with the script that first showed the bug.
