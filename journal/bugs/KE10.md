# KE10: a listing of many pages showed half of a move

**State:** narrowed

## How it showed

One file was moved back and forth in a folder of 2,500. `ls -r` showed both of its names, or neither, and `cp -r` exited with 0 without it.

## Cause

Each page was read under a later header than the one before.

## Fix

Rule Q5. `Lister` in `client/src/handle/lister.rs` reads a ring's pages under one header if it can. Once the header changes, it starts again with `Query::ListAt`, whose lookup shows each file as it was at the first header's time.
Every command that lists uses it, `restore -r` and `sync --delete` among them, and so does each reply of the gateway.

Reading until two passes agree would never end in a busy folder. Keeping old states for readers would tie a listing to one server and its memory.
Where the project has not kept the version of that time, the file is listed as it is now, unless files have been moved: [KE10a](KE10a.md).

## Cost

A new query. The pages that were read before the header changed are read twice, and held back meanwhile. A file that changed during the listing costs a search of its history. Not measured.

## Tests

`moves::a_listing_of_many_pages_sees_a_move_whole_or_not_at_all` in `cli/tests/cluster`, and `lookups::a_listing_at_a_moment_...` in `proof/tests/verifier`.
Planted: `listing-reads-each-page-anew`, `listing-at-a-moment-shows-the-present`, `listing-hides-what-wrong-clocks-dated`.
