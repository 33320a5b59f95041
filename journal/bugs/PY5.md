# PY5: `fs.mv` of a name with brackets moved another file

**State:** fixed

## How it showed

A model, testing the Python package, found it. `s[1].csv` stayed, and `s1.csv` moved.

## Cause

fsspec took the name for a pattern.

## Fix

[RV7](RV7.md)'s `_expand` takes a name that exists literally.

## Cost

One lookup for each pattern.

## Tests

`test_a_path_means_what_was_named` in `python/tests/test_rules.py`.
