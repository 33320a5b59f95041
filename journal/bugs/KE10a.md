# KE10a: a listing can show half of a move whose old version is not kept

**State:** fixed

## How it showed

By reading, in the fix of [KE10](KE10.md). With `--keep-versions 0`, a move during a listing of several pages leaves nothing that shows the file under its old name.

## Cause

A later state no longer holds what the earlier one had. An S3 tool also asks for each page in a request of its own, which must be fresh (P19), so its pages are of several moments, as in S3.

## Fix

Failing every listing that meets a dropped version would make a large folder unlistable for as long as any file in it is being saved. So each move now notes its time in the project's state.
A page that lacks a version of the listing's moment is torn if files have been moved since (rule Q5). `Lister` holds back a ring's pages until it has them all, starts again after a torn one, and fails after six tries.

**An S3 tool's pages.** We first wrote that no fix was possible, since P19 made each page a fresh read. The way out was to count one listing as one read, and to put the first page's moment into the token.

- *Only `ListObjectsV2`?* Its token is opaque, but s3cmd and others use version 1. Tools send back `NextMarker` as it is, so the moment follows the name there too. A tool that sends the last key instead begins a new listing.
- *The time alone?* It names one state only once a later header exists, which is why `Lister` used to read its first pages twice. A gateway cannot take a page back. Waiting for the next header would add up to a second to each
  first page of an idle ring, and `max-keys=1` is how tools ask whether a folder exists. A digest of the earlier pages in the token would have meant reading them again. Versions now record their block's height, so a moment
  became a time and a height, and the second reading went from `Lister` too.
- A move notes only its time, so one in the moment's own block now counts as later. That can tear a page needlessly, but only where a version is missing too.

What remains is no bug of a listing: a tool that lists folder by folder makes many listings.

## Cost

Where old versions are not kept, a listing of over 1,000 files fails with exit code 5 if, during each of six tries, one of its files changes and any file of the project in that ring is moved.
A listing of a busy folder is held in memory, as that of an idle one was. One more write for each move, which was not timed.
While four writers kept saving and moving in a folder of 5,000 files, 3 of 15 listings failed with `--keep-versions 0`, and none with 3 or with the default. A writer who saves fast enough can outrun any such count.

## Tests

`moves::a_listing_of_many_pages_shows_no_half_of_a_move_where_no_old_version_is_kept` in `cli/tests/cluster`, and `lookups::a_listing_at_a_moment_is_torn_...` in `proof/tests/verifier`.
Planted: `listing-misses-that-files-have-moved`, `listing-takes-a-torn-page`.
For S3: `s3::a_tools_pages_show_no_half_of_a_move` and `s3::a_tools_listing_fails_for_good_...` in `cli/tests/cluster`, and `lookups::a_listing_at_a_moment_leaves_out_a_later_block_of_the_same_time`.
Planted: `s3-lists-each-page-anew`, `listing-shows-a-later-block-of-its-time`.
