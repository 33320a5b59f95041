# FS15: a survivor that caught up just before a recovery sets no replaced version aside

**State:** fixed by rule F10: see [older bytes](../older-bytes.md). What was tried before stands below.

## How it showed

A model followed a lead on rule R6, in the simulator. Nobody has shown it on real servers.

One member is off while a file is saved again. Two others are lost, and the last loses its content but keeps its state. The first comes back and takes that state under R6, without the bytes. `recover` says that a version has no bytes, but the earlier one is not set aside. It stays readable only for as long as the project keeps old versions.

## Cause

[CO29](CO29.md)'s fix acts when a state is replaced in or across a recovery. Here that happens before the recovery.

## What was tried

- **Reporting a copy that R6 cuts short as lacking content.** Nothing changed, since the member is not yet fenced.
- **Applying R6 only while a quorum is alive.** The member then kept its state, but `recover` gave up waiting for its copy, so the ring stayed down.

Setting versions aside after every such copy would keep erased files, and call the operator, after ordinary faults.

## A lead

With no change to R6, a `recover` that begins 2 s after the survivors start also found the copy not ending. The likely cause is that a transfer which began before the fence never learns of the recovery, and so waits for more than f silent members.

## Tests

`a_survivor_that_took_a_state_without_its_content_before_the_recovery_keeps_its_version` in `sim/tests/seats/fallbacks.rs`.
