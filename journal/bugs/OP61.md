# OP61: a `rotate` leaves a server that was added in an outage unable to start

**State:** open

## How it showed

A model found it, testing the operator's tools. It takes an `add` while the catalog is down, members that come back with no recovery, and a `rotate` before `add` is run again. 00a1d654 does the same.

## Cause

The server's own `founding.keel` gets the newer layout. Opening that drops its introduction, whose signers have been replaced.

## Fix

None was built. Copying a current `founding.keel` to the server should mend it, but nobody has tried that.

## Cost

None.

## Tests

`audit/bugs/OP61.sh`.
