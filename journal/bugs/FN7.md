# FN7: a delete in an outage exits with 5, and names no request

**State:** fixed

## How it showed

A model found it, testing the fix of [TR6](TR6.md). With no quorum, `keel rm` gave a read's error, so a script could not tell that nothing was sent.

## Cause

The error of the read that confirms the name was returned as it was.

## Fix

It becomes `Error::NameUnconfirmed`, which begins with "not saved", for every update and for staged bytes.

## Cost

None.

## Tests

`cli/cluster/commands::a_delete_that_an_outage_keeps_from_being_sent_says_so`. Planted: `unsent-update-has-a-reads-error`.
