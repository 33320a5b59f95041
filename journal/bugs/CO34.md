# CO34: `recover` seated spares whose disks were full or hung

**State:** fixed. A model found it, testing the core.

## How it showed

The two nearest spares were down to their reserve, and got the seats though two others were sound. Large saves then failed. With hung disks the ring did not resume.

## Cause

No recovery measured room, and unknown room counts as enough. No plan looked for a stalled disk.

## Fix

A recovery already asks each server what it holds, and now keeps the room from that answer. Every plan ranks a server last that reports a stalled disk in any ring. It also passes over a full one for an empty ring. If such a server must have the seat, the recovery's plan says so.

## Cost

None. A spare with no seat at all reports no stalled disk.

## Tests

`a_recovery_passes_over_a_server_without_room` and `a_plan_passes_over_a_server_whose_disk_hangs`, in `sim/tests/seats/full_disks.rs`. Planted: `recovery-ignores-room`, `a-plan-seats-a-hung-disk`, `an-empty-ring-gets-a-full-disk`.
