# K32: lying servers take a small secondary past its limit on memory

**State:** fixed

## How it showed

This is what remains of [G2](G2.md), with real processes. One lying primary and one lying secondary sent frames of 8 MiB to a secondary that was set to 256 MiB. It passed that within seconds, in three runs of three,
and had reached 268 to 336 MiB when the script stopped.

## Cause

Such a frame takes about 100 MiB once it is decoded. It is decoded before it can be counted, and each budget lets one frame exceed it. Each primary has budgets of its own, so each further liar adds to that.

## Fix

A secondary counts a frame's memory while it decodes it. It stops, and closes the link, at 24 MiB or at its budget for all frames if that is more. Frames under 500 kB cannot grow that far, and are decoded as before.

That was once rejected, since a writer chooses how much honest blocks grow. But a batch's weight already bounds it: a label weighs 137 and counts as 201 bytes, and a byte of any other list weighs 32 and counts as at most 49.
So no valid block counts as over 19 MiB, and no rule of validity had to change. A parent now also cuts its pushes by that count. A child copies the state if the blocks under one certificate exceed it, as it did if they exceeded 6 MiB on the wire.

Letting only one frame in the whole server exceed its budget was rejected: a throttled liar could hold that place, and honest pushes would wait behind it.

## Cost

Each followed block is walked once more, and a large chunk's buffer is zeroed before it is filled. Neither was timed.

## Tests

`lying_servers_do_not_take_a_small_secondary_past_its_memory` with real processes, and `blocks_that_grow_most_when_decoded_come_in_pushes_that_a_secondary_decodes`. Planted: `frame-decoded-without-limit`, `push-cut-only-on-the-wire`.
