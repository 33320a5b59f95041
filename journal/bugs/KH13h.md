# KH13h: `recover` failed with its work done, if many rings had a silent member

**State:** fixed

## How it showed

In the check of the promises, `disaster` 1202 with `--rough --big`. Every ring was saving again, but `keel admin recover` ended with "gave up waiting for it to withdraw its unfinished moves", and exit code 5.
It was then brought about with no load: one of the servers that were named as lost was paused, and 11 rings had it as a member. Running the command again failed in the same way, which breaks P86 and P87. Nothing was lost.

## Cause

It came with the fix of [KH13g](KH13g.md). The job sent the rings their orders in turn, and each waited 3 s for the silent member. With nine rings that used up its 30 s, and it gave up before it looked at them again.

## Fix

`withdraw` in `admin/src/withdraw.rs` sends all the orders at once, and gives up only if a new survey still shows a ring that has not withdrawn.
A move also hands out its orders in turn, but its patience starts again whenever a joiner gets further, and each split has its own.

Both first cases were run again with real processes, at e6dbf95a. `disaster` 1202 held: its first `recover` was again cut off by the recorder's 70 s, and the second exited with 0 after 31 s. With the paused server and no load, two runs of two exited with 0.
A model that did not write the fix then put the silent member in 54 rings, and one run exited with 0 after 49 s.

In the simulator, the orders for one of 20 rings were also lost. The job named that ring and failed if they were lost for 33 s or more, and succeeded, with all 20 withdrawn, if for 29 s or less.

## Cost

None.

## Tests

`a_recovery_withdraws_the_moves_of_many_rings_that_have_a_silent_member` in `sim/tests/seats/recoveries.rs`. Planted: `f8-rings-are-sent-their-orders-in-turn`.
The test has 30 rings, which is the most that the simulator's operator can wait for at once: above that, `join_all` polls only what has been woken, and that operator wakes nothing.
