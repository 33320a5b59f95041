# ND5: a watch commits a marker before an unwatched output, whose mode was set afterwards

**State:** open

**Found by:** a model, testing the rules on order and on databases.

## How it showed

`write out; touch done; chmod a-w out` ran while the watch was down. It then sent `done` first.

## Cause

A file without a notice goes by its change time, which `chmod` moves. Within one tick it goes by its size, which ND7 shows to be wrong for a large manifest.

## Fix

None. `write status.tmp; write out; mv status.tmp status` leaves the same pattern of times, and needs the other order. So modification times would only move the bug to renamed markers.
A folder's change time bounds the last rename in it. That would pass this script, and fail again once the job made one more file there, so it was not built.

## Tests

`audit/bugs/ND5.sh` shows it.
