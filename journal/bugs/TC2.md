# TC2: on nearly full disks, a gateway's waiting uploads hold up its deletes

**State:** open

## How it showed

A model found it. Beside 150 PUTs that the members declined as full, each `DeleteObject` took 17 to 24 s. Beside 40 it took 0.1 s, and `keel rm` was answered at once. It breaks P756 and P771.

## Cause

`Ramp` in `client/src/core/save/ramp.rs` lets a client have 64 open updates in a ring, and earns more only by outcomes. Declined saves stay open until their timeout, so every other update to that ring waits in line.

## Fix

None has been tried. An update that over f members have declined should not count as open.

## Tests

`audit/bugs/TC2.py`, which is expected to fail.
