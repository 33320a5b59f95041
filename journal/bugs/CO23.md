# CO23: `recover` gave up on content that was still arriving

**State:** fixed

## How it showed

A model found it, testing the core on a slow link. After 140 s `recover` said that no member gave a joiner its content, while the one survivor was sending it.

## Cause

The job failed 120 s after any joiner had first lacked anything. It ignored the progress of the joiner's next search. `drain` waited for its leaver's release in the same way.

## Fix

Both now count content as gone only when no search has found more than the one before for 120 s, and each has ended (`admin/src/searches.rs`). So one ring's lost bytes no longer end the wait for another ring's copy either.

## Cost

None while content arrives. The wait for a release asks the members that lack content for their holdings.

## Tests

`a_recovery_waits_for_as_long_as_content_arrives` in `sim/tests/seats/slow_content.rs`. Planted: `arriving-content-counts-as-gone`.

## What else was weighed

Watching the count of lacking versions fall would not do. It changes only as a search ends, and one search may take hours.
