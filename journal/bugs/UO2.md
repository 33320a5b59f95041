# UO2: a ring with many projects reported the size that it had when someone last asked

**State:** fixed

## How it showed

A model found it while trying the fix of [AD2](AD2.md), which caused it. In a ring of 1,500 projects, `keel status` gave 0 bytes half a minute after 20 MB were saved.

## Cause

Only a report advanced the sum of the ledgers, by 256 of them, and it gave the last whole sum meanwhile.

## Fix

A member also takes a step each second, until it has a sum that was begun after the ring's last request.

## Cost

A busy ring reads up to 256 ledgers a second, or 8 while reads wait for the device. That was not timed. The size lags by up to two such rounds. What expires in a quiet ring shows only once reports have gone round.

## Tests

`the_sum_catches_up_with_the_last_request_though_nobody_asks_and_then_rests` in `consensus/src/replica/size.rs`.
