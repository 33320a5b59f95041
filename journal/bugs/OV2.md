# OV2: on noisy hosts, saves are refused as too busy though the ring can carry them

**State:** open

## How it showed

A model found it. Hosts stalled for about 40 ms at a time, and one leader was slow. For as long as that lasted, 0.7 to 0.8% of a steady load was refused, nearly all in the busiest project. It breaks P703, P770 and P772.

## Cause

A client's stall bunches its stamps, which `Stamps::count` takes for a surge. `Stamps::note` reports the last lateness and not the least, and `FairRate::signal` adds the slow leader's delay. No rate can reduce either. Each cut lowers what is certified and makes more users look heavy, so the share keeps falling. The rate ends only after 1.5 s under 80 ms, which noise does not allow.

## Fix

None yet. With the rate switched off, no save failed and the p99 was lower, but then nothing bounds an overload. The rate should follow the least lateness over a span.

## Tests

`audit/bugs/OV2.py`, which is expected to fail. It needs eight idle cores. It has not been run in full since its rig became `noisy_lab.py`.
