# E10a: a listing can show half of a move whose old version is not kept

**State:** narrowed

## How it showed

By reading, in the fix of [E10](E10.md). With `--keep-versions 0`, a move during a listing of several pages leaves nothing that shows the file under its old name.

## Cause

A later state no longer holds what the earlier one had. An S3 tool also asks for each page in a request of its own, which must be fresh (P19), so its pages are of several moments, as in S3.

## Fix

Failing every listing that meets a dropped version would make a large folder unlistable for as long as any file in it is being saved. So each move now notes its time in the project's state.
A page that lacks a version of the listing's moment is torn if files have been moved since (rule Q5). `Lister` holds back a ring's pages until it has them all, starts again after a torn one, and fails after six tries.

**Open:** an S3 tool's pages. No fix is possible there. Each page is a request of its own, which P19 says must reflect every earlier update. Let a file move from the last page's range to the first's, between the two.
The first page cannot show it yet, and the last must not show it any more. A tool may also begin a page at any name, with nothing that ties it to an earlier one.

## Cost

Where old versions are not kept, a listing of over 1,000 files fails with exit code 5 if, during each of six tries, one of its files changes and any file of the project in that ring is moved.
A listing of a busy folder is held in memory, as that of an idle one was. One more write for each move, which was not timed.
While four writers kept saving and moving in a folder of 5,000 files, 3 of 15 listings failed with `--keep-versions 0`, and none with 3 or with the default. A writer who saves fast enough can outrun any such count.

## Tests

`moves::a_listing_of_many_pages_shows_no_half_of_a_move_where_no_old_version_is_kept` in `cli/tests/cluster`, and `lookups::a_listing_at_a_moment_is_torn_...` in `proof/tests/verifier`.
Planted: `listing-misses-that-files-have-moved`, `listing-takes-a-torn-page`. `s3::a_tools_pages_show_no_half_of_a_move` in `cli/tests/cluster` is expected to fail.
