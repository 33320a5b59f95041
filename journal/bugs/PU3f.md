# PU3f: a plain copy finds a job's marker, and misses its output

**State:** fixed

**Found by:** a model, reading the code.

## How it showed

A job ended every 3 ms, with 2,500 files between the folder of outputs and that of markers. `sync` saved 15 markers without their outputs, `cp -r` 2 and `publish` 6, and all exited with 0.
It had two more forms. A status file that changed after the listing went with its new bytes. And a download from a split project found markers in the second ring whose outputs the first had got after it was listed.

## Cause

A listing takes time, and a file was read later still.

## Fix

[A pass copies the folder as it was at one moment](../one-moment.md).

## Cost

A folder that has changed in the last 2 s is listed twice, and one that keeps changing up to six times. A source in several rings takes three more fresh reads of each.

## Tests

The four of `sync::live`. Two of them failed at first because a file that is replaced every 3 ms could not be copied at all. The figures above are from the same jobs without that file.
