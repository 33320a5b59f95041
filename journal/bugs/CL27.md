# CL27: `fs.put` left out a folder that it could not list

**State:** fixed

## How it showed

A model found it, testing the Python package.

## Cause

fsspec's walk drops every error.

## Fix

Keel's own listing raises it, before anything is saved.

## Cost

None.

## Tests

`test_put_fails_for_a_folder_that_it_cannot_list`, in `python/tests/test_paths.py`.
