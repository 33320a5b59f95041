# RV7: one `fs.glob` showed half of a publication

**State:** fixed

## How it showed

A model, testing the Python package, found it. 25 of 157 calls gave neither release.

## Cause

With a depth, `find` listed each folder by itself. So did `walk`. And `get`, `cat` and `copy` read the latest version of each listed name.

## Fix

`_find` makes one recursive listing, and cuts it to the depth. `_tree.py` answers walks and patterns from that. `_expand` is the one place that turns a path into files, and gives the versions that the other calls then read.

## Cost

A pattern of two levels, or a walk that skips folders, now lists all that is below its top. In a project that keeps no old versions, a `get` fails if a file is replaced meanwhile.

## Tests

`test_each_call_works_from_one_listing` in `python/tests/test_rules.py`.
