# J1: a save was refused with "the project is being removed" after an abandoned removal

**State:** fixed

## How it showed

Two tests of removal failed once on a starved machine. A save to one ring had cancelled the removal, and the next save, to the other ring, was refused.

## Cause

The save tried once to thaw the ring, and threw the error away. Which of the thaw's reads and requests failed in that run is not known. Some of them give up after 3 s.

## Fix

The thaw is tried for as long as an update is, and if it still fails, the save reports why. Each ring also imports a cancellation by itself now ([KM3](KM3.md)),
so the second save of that run would not depend on its own thaw.

## Cost

With the catalog down, a save to a frozen project takes at least 30 s to fail.

## Tests

`a_save_that_could_not_cancel_a_removal_says_why`. Planted bug: `failed-thaw-is-hidden`. No test forces a thaw to fail once and then succeed, and the first failure was never reproduced.
