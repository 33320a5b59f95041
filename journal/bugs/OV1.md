# OV1: a few milliseconds of jitter make reads take seconds, on links that have room

**State:** open

## How it showed

A model found it. Under 4,000 reads a second, each site's packets were held up for about 8 ms at a time. Then 11 to 13% of plain reads took over 1 s. With more reads on a busy machine, 4% failed. It breaks P700 and P779.

## Cause

`Spare::poll` and `Spare::cut` in `machine/src/flow/uplink/spare.rs` take one period of 100 ms with votes over 10 ms late for a full link. The room for answers falls below what is in use, and the next blip cuts it again. Late reads are hedged to other primaries, which are throttled alike. The lab's own delays are too even to show it.

## Fix

None has been tried. A rate should be cut only for a queue that stands. [OV2](OV2.md) is the same mistake.

## Tests

`audit/bugs/OV1.py`, which is expected to fail. It needs eight idle cores. It has not been run in full since its rig became `noisy_lab.py`.
