# I3c: a proof from while the clocks were ahead refuses later administrators

**State:** fixed, by [confirmed rotations](../confirmed-rotations.md). The rule O4 that is described below is gone.

## How it showed

A directory got its proof of the layout while the catalog's clocks were 40 days ahead. It then refused an order under a later change of administrators, as never published.

## Cause

Rule O4, from the fix of [I3](I3.md), takes the proof's date as true. The next read of the catalog replaces the proof. But whoever misses both the change and a recovery of the catalog under it cannot read the catalog again.

## Fix

`rotate` has the catalog hand over to an epoch under the new administrators, and a ring certifies that only for a published change. So a recovery passes if the epoch chain that leads to it has such a handover, whatever the date of the
holder's proof (`check_extension` in `proof/src/cluster/directory.rs`). The holder can then read the catalog, and so gets a true proof.

What remains is a catalog that stops between publishing the change and that handover, and an order that comes with no epoch chain before the holder has read the catalog again. The holder then has just what it would have if the change
had been abandoned, and must refuse that (rule O4). Ignoring a date that is ahead of the holder's clock was rejected, since it helps only until the date has passed. A newer `founding.keel` mends the profile or the server.

A client no longer goes by the date at all. It refuses such a recovery whatever the clocks were, unless it has read of the change ([I3](I3.md#clients-and-certificates)). The members now make the handover within seconds if the command does not.

## Cost

An epoch chain that the date speaks against is verified twice.

## Tests

In `sim/tests/keys.rs`: `a_proof_from_while_the_clocks_were_ahead_refuses_no_administrators_to_whom_the_catalog_has_handed_over`, with the planted bug `published-recovery-refused`. It tests the check, and not a whole client.
`a_proof_from_while_the_clocks_were_ahead_refuses_no_later_administrators` has no handover, and is still expected to fail.
