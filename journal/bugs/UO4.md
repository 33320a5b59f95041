# UO4: `upgrade check` forgot the users of the release before when servers restarted

**State:** fixed

## How it showed

A model found it while trying the upgrade from 0.3.0. A user saved with 0.3.0, the servers restarted in turn, and `check` named nobody. This broke promise P889.

## Cause

The list was only in memory.

## Fix

A server keeps an empty file for each such user in `old-clients`, whose time is that of her last visit. No release reads anything else from it, so it needs no level.

## Cost

One file is touched for each such user every ten minutes at most, and she may be named for that much over a day. The files are not synced, so a power cut can lose the last few.

## Tests

`a_user_counts_for_a_day_after_her_last_visit_through_any_restart` in `server/src/old_clients.rs`.
