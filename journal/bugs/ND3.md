# ND3: a watch downloaded a marker before its output, whose mode was set afterwards

**State:** fixed

**Found by:** a model, testing the rules on order and on databases.

## How it showed

Keel had `out`, `done`, and `out` again with another mode. A watch that met all three in one round gave `done` its name first.

## Cause

A file had the place of its latest version.

## Fix

A copy has the place of the version since which only permissions and labels were set. Equal bytes alone would not do: a marker that a second run saves again would go before that run's output.

## Cost

One read of the history for each copied file that has skipped a version, and one more for each such version. The new mode arrives with the bytes, and so before files that were closed before the `chmod`. A `touch` of the output still counts as a change, and so does any version whose predecessor has expired (PU3a).

## Tests

`sync::order::an_output_keeps_its_place_when_its_mode_is_set`, and `a_sign_that_is_saved_again_takes_a_new_place`.
