# KC9: a huge file's receipts expired before they were signed

**State:** fixed

## How it showed

A receipt for 6 million chunks took 320 s, and had no time left. Each retry did the same.

## Cause

A receipt ends with the lease on its first chunk, which was fixed at 300 s when the walk began.

## Fix

A walk that took over 120 s is repeated, with leases that last four times as long as it took and 300 s more. The receipt ends 300 s after the walk does.
Members may finish far apart, so the client drops a receipt that has aged and asks again, and a member answers that without another walk.

## Cost

Such a file is walked twice, and its chunks stay that much longer if it expires at once. The run with 6 million real chunks was not repeated.

## Tests

In `sim/tests/content.rs`: `a_receipt_outlasts_a_request_however_long_its_walk_took`, `a_receipt_that_has_aged_while_the_others_came_is_asked_for_again` and `receipts_that_were_too_slow_are_quicker_the_next_time`. The planted bugs begin with `slow-receipt`.
