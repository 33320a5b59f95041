# CL25: each append put a byte order mark into the middle of a CSV

**State:** fixed

## How it showed

A model found it, testing the Python package.

## Cause

Python's text layer leaves the mark out only in a file that says it can seek, and is not at 0.

## Fix

A writer that appends says so, as `gzip` does. It still cannot seek.

## Cost

None.

## Tests

`test_an_append_adds_no_byte_order_mark`.
