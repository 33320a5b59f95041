# E10a: a listing can show half of a move whose old version is not kept

**State:** open

## How it showed

By reading, in the fix of [E10](E10.md). With `--keep-versions 0`, a move during a listing of several pages leaves nothing that shows the file under its old name.

## Cause

A later state no longer holds what the earlier one had. An S3 tool also asks for each page in a request of its own, which must be fresh (P19), so its pages are of several moments, as in S3.

## Fix

None. Failing such a listing would make a large folder unlistable for as long as any file in it is being saved, since a save cannot be told from a move. Servers would have to keep earlier states for readers.

## Cost

None.

## Tests

`lookups::a_listing_at_a_moment_shows_a_moved_file_whose_old_version_is_not_kept` in `proof/tests/verifier` is expected to fail.
