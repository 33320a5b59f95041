# RV2: `publish` and `diff` passed over permissions that Keel lacked

**State:** fixed

## How it showed

A model, following the causes of other bugs, found it. Files that a pipe had saved were "unchanged" for `publish`, and came back as 644, where the publisher had 755 and 600.

## Cause

`sync`, `diff`, `verify` and `mv` each had a comparison of their own. That of `diff` and `publish` ignored a value that only one side had.

## Fix

All use `Entry::lack_in`, in `sync/src/likeness.rs`. `publish` saves whatever Keel lacks, as `sync` does. If the bytes are the same it saves the old version again with the new attributes, so its other labels stay.

`diff` judges a local file as `verify` does ([WN8](WN8.md)). The strict comparison would list every file from S3 straight after its download, since a download makes up a mode and a time.

## Cost

The first `publish` over files from S3 or a pipe makes a version of each, and moves no bytes.

## Tests

`sync::likeness::diff_shows_and_publish_saves_the_permissions_that_keel_lacks`. Planted: `a-missing-mode-is-no-difference`.
