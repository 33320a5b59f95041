# RG7: a site's people could not accept a loss

**State:** fixed

## How it showed

A model found it. After a recovery, Ada's and Bob's projects answered 502, and asked for a command that they cannot run there.

## Cause

Only the command could accept a loss.

## Fix

`Keel::accept_loss` is in the library. The error's page has a button, whose answer names what may be gone. Signing in reads past a loss, and does not accept it.

## Cost

None.

## Tests

`web/tests/test_restore.py`.
