# CL33: an append kept s3cmd's MD5 of the old bytes

**State:** fixed

## How it showed

A model found it, testing the Python package.

## Cause

That label was not among those that describe the bytes.

## Fix

It is now.

## Cost

None.

## Tests

`test_an_append_through_a_cache_drops_nobodys_line`.
