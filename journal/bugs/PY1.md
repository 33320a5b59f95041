# PY1: closing a compressed file hid a failed save

**State:** fixed

## How it showed

A model, testing the Python package, found it. `with fs.open(path, "w", compression="gzip")` ended normally in a conflict and in an outage.

## Cause

A compressor does not close the file below it. The commit ran in the writer's `__del__`, whose exception nobody can catch.

## Fix

`Compressed` in `_layers.py` closes or discards the writer with the compressor. Text goes over that. `open` no longer uses that of fsspec.

## Cost

None.

## Tests

`test_a_compressed_file_is_saved_by_its_close_or_not_at_all` in `python/tests/test_rules.py`.
