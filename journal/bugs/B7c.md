# B7c: a `drain` that was given under wrong clocks is not completed by running it again

**State:** open

## How it showed

In the check of the promises, a `drain` was given while the primaries' clocks were 400 days ahead. Once they were right, each new run waited for ever for the ring to admit the joiner, which breaks P83. Nothing is lost.

## Cause

Since [B7](B7.md), a ring takes an order for expired if any time that the ring has had since is past its expiry. The command does not know that, and sends the order that its profile has kept, for up to 30 days.

## Fix

None yet, and none was tried. The command should sign a new order when a ring refuses the kept one as out of date. Deleting the profile's `orders` folder has that effect.

## Cost

None so far.

## Tests

`audit/bugs/B7c.sh` is expected to fail. Its control passes.
