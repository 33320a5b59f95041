# KM7d: one writer can keep a project at its bound on unsaved uploads

**State:** fixed

## How it showed

In the simulator, under a quota of 2 MB, one writer uploaded 20 MB and did not save it, and did so again each time her uploads had made way. Another's save of 0.5 MB failed after each, and succeeded once she stopped.

## Cause

The bound of [KM7](KM7.md) is one for the whole project, and a member does not note who sent a chunk.

## The first attempt

None was tried. It needs a bound for each writer, and so a sender in each lease. Such a writer could also fill the quota with saves, but those would name her.

A count for each writer that is kept only in memory was considered, with a second allowance for those who did not fill the first. But a member cannot tell whose chunks have since been saved, so honest writers would be blamed in time.
And their uploads would keep the project from ever being idle, so an upload that was abandoned by accident would never make way.

## Fix

Leases now have owners ([K20](K20.md)), so a scan can count each writer's unsaved chunks, and tell when she is idle. Each writer has the old bound, and the project four times that. Only the uploads of a writer who is at the bound are dropped.
A chunk that another member handed over has no owner, and counts against every writer, as before.

## Cost

A project can hold four times as much unsaved content. Four keys that act together can still keep the other writers out, until they are unshared.

## Tests

`a_writer_cannot_keep_a_project_at_its_bound` in `sim/tests/seats/full_disks.rs`, unchanged.
