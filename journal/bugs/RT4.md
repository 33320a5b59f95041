# RT4: `mv` of a list moved a folder into itself

**State:** fixed

## How it showed

It was a lead, from a model's reading.

## Cause

The guard looked only at a single source.

## Fix

It looks at each source with its target.

## Cost

None.

## Tests

`test_a_folder_cannot_move_into_itself`, in `python/tests/test_paths.py`.
