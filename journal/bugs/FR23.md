# FR23: `recover` failed for a loss of bytes that its plan announced

**State:** fixed

## How it showed

A model found it, trying to break [OP43a](OP43a.md)'s fix, which caused it. A ring had lost one version's bytes in a restore. Its next recovery said that saves may be lost, brought the ring back, and exited with 5. So did a rerun.

## Cause

Missing content is forgiven only if the new epoch is provisional. A plan that warns only of bytes makes no such epoch.

## Fix

A plan's warning excuses its ring. A rerun has no plan, so it excuses a ring in which f+1 survivors lack content too. See [lost bytes](../lost-bytes.md).

## Cost

If a first run failed for a loss that its plan had not announced, and the survivors lack those bytes too, a rerun counts them and exits with 0.

## Tests

`lost_bytes::a_recovery_passes_over_bytes_that_were_lost_before_it_and_so_does_a_rerun`, in the simulator.
