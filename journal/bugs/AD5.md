# AD5: a drained server that was put back in use never replaced a dead one

**State:** fixed

## How it showed

A model, testing the operator's tools, drained a server, ran `rebalance --include` on it, and killed its neighbour. The dead server kept its seats, and nothing said why.

## Cause

`drain` and `replace` add a server to the policy's exceptions, and nothing took it out.

## Fix

`rebalance --include` takes out what it names, and says so if the policy still excepts a server, as it does by its site. The status says why no primary can take a silent member's seat.

## Cost

`rebalance --include` needs one more order if it changes the policy.

## Tests

`a_server_that_is_excepted_is_named_as_why_no_repair_comes_until_it_is_included_again` in `cli/tests/cluster/verdict.rs`.
