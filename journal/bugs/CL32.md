# CL32: an append through a cache dropped another's append

**State:** fixed

## How it showed

A model found it, testing the Python package.

## Cause

The cache appended to its stale copy, and uploaded that with no condition.

## Fix

Such an upload must begin with the latest version's bytes, and is conditional on that version. Mode `x` is conditional on absence. [FP4](FP4.md) has replaced that comparison.

## Cost

An append through a cache reads the file once more.

## Tests

`test_an_append_through_a_cache_drops_nobodys_line`.
