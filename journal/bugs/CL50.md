# CL50: on a disk with coarse times, `cp` saved bytes that the file never had

**State:** fixed

## How it showed

A model, following the leads, found it. A program opened, rewrote and closed the file many times a second.

## Cause

A save read a file twice only if it had a writer at the start. A later write within the same tick leaves the stamp as it was.

## Fix

A file that changed within the last 3 s counts as having a writer, so `cp`, `sync` and `publish` read it twice. See also [FC12](FC12.md).

## Cost

Such a file is hashed twice.

## Tests

`writers::tests::a_file_that_has_just_changed_is_not_at_rest_even_with_no_writer`. Planted: `a-file-that-has-just-changed-is-read-once`.
