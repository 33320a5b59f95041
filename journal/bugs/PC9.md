# PC9: each short surge split a ring

**State:** fixed

## How it showed

A model, checking the promises, copied 3,000 empty files every 45 s, under `--busier-than 100 --period 2s`. The mean rate was 68 a second, and each surge split the ring.

## Cause

A measurement adds a sixth of itself to the average, and the swing grows only when the rate falls. So after a quiet spell, one period at six times the limit was believed.

## Fix

From ruleset 2, a measurement of over three times the average, plus a quarter of the limit, is left out until such measurements have lasted for three periods. Moves go by the same average, so they ignore it too.

## Cost

A sudden load that lasts is spread three periods later, which is 30 s by default. A load that comes only in such surges is never spread, whatever its mean, as the manual promises.

## Tests

`short_surges_split_no_ring_and_move_no_seat` in `execution/tests/execution/balance_model.rs`. Two tests in `balancing.rs` expected a split after one measurement, and now make four. Planted bug: `balancer-believes-a-short-surge`.

## What else was weighed

These need no new field in the catalog's state:

- **Cut each measurement off at twice the limit.** One surge would still weigh enough to move a seat.
- **Let the average at most double in a period.** A ring at half of its limit would still split.
