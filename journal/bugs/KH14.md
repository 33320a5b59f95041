# KH14: after `rotate`, a server that was copying a ring was never admitted

**State:** fixed

## How it showed

The administrators changed during a `replace`. The ring refused the joiner's old proof, and the joiner kept it however often the command was run again.

## Cause

The second run signed the very same order, so the joiner saw nothing new in it.

## Fix

An order now names its administrators (see [I3](I3.md)), so the second is another order, and takes the first one's place.

## Cost

The `replace` that was running fails, and must be run again.

## Tests

`a_joiner_takes_the_same_move_again_from_the_next_administrators` in `execution/tests/execution/orders.rs`. The planted bug is `joiner-keeps-a-retired-order`.
