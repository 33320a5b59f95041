# CN3: over 64 copies at once ended each other

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

Of 240 tasks that each copied a folder of their own, 21 exited with 4. All took 113 s, where 569b872d took 14.

## Cause

A project has 64 open bundles, and each was open for as long as its slowest file. The last failed try was reported as a conflict.

## Fix

[A pass reads once, and opens its bundle last](../read-once-stage-last.md). A bundle now lasts about a round trip, and a try costs no reading. If all seven fail, the exit code is 5.

## Cost

The limit of 64 remains.

## Tests

`nothing_is_staged_while_a_source_is_being_read`, in `cli/tests/cluster/sync/passes.rs`. No test makes all seven tries fail.
