# H13a: `admin sign` accepts a recovery from an earlier header than the survivors hold

**State:** open

## How it showed

One administrator changed a recovery so that it went on from the ring's first header, and another's `sign` accepted it. Such an order drops every later save. Its height and time are shown, with no warning.

## Cause

The grounds prove that the header was prepared. Nothing proves that no survivor holds a later one, since a member's report of its lock is not signed.

## Fix

None yet. Comparing the header with the others in the file does nothing, since the forger leaves those out. Each fenced member would have to sign its held lock, and `sign` would have to choose the header from
those as `recover` does, and name each member whose word is missing. That changes the report's format, and was not tried.

## Cost

None.

## Tests

`nobody_signs_a_recovery_from_an_earlier_header_than_the_survivors_hold` in `cli/tests/cluster/orders.rs` is expected to fail.
