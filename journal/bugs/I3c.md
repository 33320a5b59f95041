# I3c: a proof from while the clocks were ahead refuses later administrators

**State:** open

## How it showed

A directory got its proof of the layout while the catalog's clocks were 40 days ahead. It then refused an order under a later change of administrators, as never published.

## Cause

Rule O4, from the fix of [I3](I3.md), takes the proof's date as true. The next read of the catalog replaces the proof. But whoever misses both the change and a recovery of the catalog under it cannot read the catalog again.

## Fix

None was tried. A date that is ahead of the holder's clock could be ignored, but that helps only until the date has passed. A newer `founding.keel` mends the profile or the server.

## Cost

Availability of that profile or server. Nothing is lost.

## Tests

`a_proof_from_while_the_clocks_were_ahead_refuses_no_later_administrators` in `sim/tests/keys.rs` is expected to fail.
