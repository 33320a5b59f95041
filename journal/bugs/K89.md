# K89: the audit left out many commands and faults

**State:** narrowed

## How it showed

[The independent check](../the-independent-check.md) and [the model of the commands](../a-model-of-the-commands.md) list what they never tried. This is a gap in the tests, and no failure.

## Cause

The first recorder had only the commonest commands, and honest clocks and administrators.

## Fix

[The check of the promises](../../audit/promise-check/README.md) tries most of the list. This table is from reading its code and [its results](../../audit/RESULTS.md).

| left out | now tried by |
|---|---|
| revoking a user | the probe `verdicts` |
| rights to read | a guest and a group's member, under load |
| a change of administrators | the scenarios `rotates` and `absence`, and the probe `orders` |
| wrong clocks | `clocks` and `slow_clock` |
| rolling restarts | `rolling` |
| `verify` | the probe `tools` |
| `sync --delete` | the option `--deletes` |
| `mv` between rings, or during a split | the load, whose names lie on both sides of the splits. Only single files move, and meeting a split is left to chance. |
| a power cut on a user's machine | the probe `desk_power` |
| a quota that is passed | the option `--quota`, and a doctored record in `selftest.py` |
| forging with stolen keys | the probes `stolen_ring`, `forged_keyring` and `ring_orders` in `forgeries.py` |
| `keel outcome` while servers fail | the load, and the probe `verdicts` |

**What is left.** No independent check removes a project that has split, which only `cli/tests/cluster/removal.rs` does. The forgeries are a fixed list, and do not try [K39](K39.md). The model of the commands still has no failing server.
The build with a doubled quota was not run again.

## Cost

That check takes about two hours, and is not part of `cargo xtask check`.

## Tests

None: a gap cannot be shown by a failure.
