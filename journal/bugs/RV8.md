# RV8: `fs.put` left out a link to a folder

**State:** fixed

## How it showed

A model found it, following the causes of other bugs.

## Cause

fsspec's walk took the link for an empty folder.

## Fix

`put` raises, before anything is saved.

## Cost

Such a call used to succeed.

## Tests

`test_put_saves_each_file_that_it_is_given_or_fails`, in `python/tests/test_paths.py`.
