# RT3: the site saved a new file whose path had `..` in it

**State:** fixed

## How it showed

A model's test of every rule through every interface uploaded to the folder `e/../`.

## Cause

The site's upload did not ask `is_plain_path`, as the other interfaces do.

## Fix

It does, unless the file exists.

## Cost

None.

## Tests

`test_new_paths_are_plain` in `python/tests/test_interfaces.py`, whose cell for the site was an expected failure.
