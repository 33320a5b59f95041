# FR5: an old count vouched for the content of a later save

**State:** fixed. A model found it, trying to break the fix of [OP29](OP29.md).

## How it showed

One survivor was paused during a large save, and the other had lost its content. `recover` said "nothing saved is lost", and the file was.

## Cause

One member's count with nothing lacking was taken as proof. A count covers only the state at which it was made.

## Fix

The proof now rests on receipts. Each large save has 2f+1, so one of any f+1 survivors gave one. It takes f+1 survivors that have counted, or have had their disks and keys throughout.

## What else was tried

The first fix still took one count, if that member had the highest header and no handicap. The script still failed: the member had caught up on the blocks, kept its old count, and was only beginning to fetch.

## Cost

The plan warns needlessly if one survivor has everything and the others are refilling.

## Tests

`a_count_does_not_vouch_for_the_content_of_later_saves` in `sim/tests/seats/witnesses.rs`. Planted bug: `f3-an-old-count-vouches-for-later-saves`.
