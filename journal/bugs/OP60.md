# OP60: after a restore at new addresses, `recover` fenced the rings and stalled

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

The restored primaries had new addresses, and a running secondary had later versions. `recover` gave up waiting for them to fetch its state, each time.

## Cause

An introduction reached only the primaries. The secondary went on dialling the old addresses.

## Fix

Secondaries get each introduction too, in the message that already brings them a firm reservation. They check it as a primary does. `recover` hands it out again, for one that was down during the `add`.

## Cost

Each introduction waits up to 3 s for a silent secondary. One of an earlier release ignores it.

## Tests

`restores::a_recovery_goes_on_from_a_secondary_though_the_primaries_have_new_addresses`. Planted: `a-secondary-takes-no-introduction`.
