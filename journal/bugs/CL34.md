# CL34: a public listing missed a delimiter that straddled the folder's end

**State:** fixed

## How it showed

A model, trying a lead, listed a public folder `pub/` with the prefix `pu` and the delimiter `/a`.

## Cause

The gateway put the folder in the place of the prefix, so the ring looked for the delimiter only after it.

## Fix

The ring gets the caller's own prefix. The listing begins at the folder, and ends where that does.

## Cost

None.

## Tests

`s3::public::a_delimiter_may_straddle_the_end_of_the_folders_name` in `cli/tests/cluster`. Planted: `public-listing-runs-past-its-folder`.
