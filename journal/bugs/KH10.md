# KH10: a stranger could replay orders to move seats

**State:** fixed

## How it showed

On real processes, a profile with no key handed two old orders to two servers in turn. They swapped seats for ten more epochs.

## Cause

The same as [B4](B4.md).

## Fix

See [B4](B4.md). A server does not even begin to copy a ring under an order for another seating.

## Cost

See [B4](B4.md).

## Tests

`nobody_can_make_honest_servers_end_epoch_after_epoch` in `sim/tests/seats/replays.rs`. The planted bug is `move-replayed`.
