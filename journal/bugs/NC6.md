# NC6: S3's listing of versions was empty behind a link

**State:** fixed. A model found it, trying to break [PU5](PU5.md)'s fix.

## Cause

Each reader had to remember to look for a link above a missing path, and most did not. None looked if a listing had names, though Python and S3 can save a file behind a link (RT2).

## Fix

The library's `find` and its listings look, and so do the listings of S3 and of a sync, whether they have names or not. The commands exit with 2 and name the link.
`keel ls`, `du`, `mv`, `rm` and the site look only if they find nothing, so that a file which was saved there can be seen and moved away.

A listing of versions also looks for a link that has been deleted ([PU5a](PU5a.md)).

## Tests

`nothing_behind_a_link_passes_for_missing_or_for_all`, and `test_what_was_saved_behind_a_link_does_not_pass_for_its_folder`.
