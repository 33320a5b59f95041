# K13: old versions expired for good if most of a ring's clocks jumped ahead

**State:** fixed

## How it showed

The guide to operations admitted it, and [KH16](KH16.md) showed it.

## Cause

Retention went by the header's time.

## Fix

Retention goes by the ring's steady time, which one block advances by at most 7 minutes (rule H5). See [B7](B7.md).

## Cost

Old versions stay longer by the length of each outage of over 7 minutes, which is the open bug [B7b](B7b.md).

## Tests

`a_leap_adds_nothing_to_a_versions_age` in `execution/tests/execution/leaps.rs`, with the planted bug `h5-leap-ages-versions`.
