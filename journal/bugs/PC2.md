# PC2: an S3 copy in parts made another user's link one's own

**State:** fixed

## How it showed

A model, checking the promises, copied a colleague's outward link with `UploadPartCopy`. A download of the copy made the link.

## Cause

Only `CopyObject` called `label_copy`.

## Fix

A copied part notes who chose its bytes, if that was not its author. The completion passes that to `label_copy`.

## Cost

Such a part has one more label.

## Tests

`s3::a_link_that_is_copied_in_parts_stays_its_authors` in `cli/tests/cluster`. Planted: `s3-adopts-a-link-in-parts`.
