# CM9: after a kill, the next sync undid a colleague's delete and restore

**State:** fixed

## How it showed

A model, killing commands, found it. The second sync exited with 0.

## Cause

A sent request was recognised only if it was still the file's latest version.

## Fix

`Judge::last_done` searches the history, back to the recorded version, for the requests that were sent. If a version in between has expired, it may be the sync's own, so a destination that differs is a conflict.

## Cost

A read of the history for each name with an unanswered request.

## Tests

`sync::three_way::a_sync_that_was_killed_undoes_nobodys_later_work`. Planted: `sync-forgets-a-save-that-is-not-the-latest`.
