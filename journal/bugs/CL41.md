# CL41: `mv` across rings in a mount deleted the saved file before it saved the copy

**State:** fixed

**Found by:** a model, testing the clients.

## How it showed

In a split project that keeps no old versions, a power cut just after `mv a/f z/f` left the bytes under neither name.

## Cause

At `EXDEV`, `mv` copies and removes, with no `fsync`. The removal was sent at once, while the copy was only in the journal.

## Fix

The mount notes each rename that fails with `EXDEV`. Removing its source, or anything below that, first saves all that is pending at or below the new name. If Keel refuses, so does the removal, and the source stays.

## Cost

Such a `mv` waits for its upload, and needs room for both copies.

## Tests

`what_is_copied_across_rings_is_saved_before_its_source_is_removed` in `mount/src/tests/renames.rs`, with a planted bug.

## What else was weighed

Having every removal wait for the closed files would also cover `gzip f` and `cp a b; rm a`. But `rm` could then not make room for a file that the quota refuses. Those programs promise nothing across a power cut on a local disk either, unless they sync.
