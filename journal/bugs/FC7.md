# FC7: one pattern with no match failed a whole list

**State:** fixed

## How it showed

A model, trying to break the fixes of the commands and Python, found it. `get` of `*.csv` and `*.tsv` fetched nothing.

## Cause

[RV7](RV7.md)'s `_expand` raised for each member.

## Fix

It raises only if none matches.

## Cost

None.

## Tests

`test_a_path_means_what_was_named` in `python/tests/test_rules.py`.
