# CI8: the Python suite ran into the check's limit of 15 minutes

**State:** fixed

## How it showed

`the_python_package_works` timed out in two checks on a crowded machine, once with 99% of its tests done. No test had failed.

## Cause

Four tests of rights through every interface take minutes each. They lay together, late in the order, so they began late, and one worker ran two in turn while the others had nothing to do.

## Fix

They are marked, and each begins on a worker of its own. No test and no limit has changed.

## Tests

The suite itself.
