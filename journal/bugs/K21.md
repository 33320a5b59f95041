# K21: no owner could put back more than eight lost entries of a keyring

**State:** fixed

## How it showed

In a test, a ring went back over nine changes of members. The owner who had made them could neither share nor save again.

## Cause

A profile kept only the last eight entries whole.

## Fix

It keeps every valid entry.

## Cost

The profile's file `private-projects` grows with each keyring's log, by up to 48 KiB for a change of members. An entry that was not valid is not kept, so if one of those is lost, the entries after it still cannot be put back.

## Tests

`an_owner_puts_back_the_entries_that_the_ring_has_lost_however_many` in `client/tests/core`. The planted bug is `private-keyring-keeps-eight-entries`.
