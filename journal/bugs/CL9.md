# CL9: a mapper and a cache took an outage for a missing file

**State:** narrowed

## How it showed

A model found it, testing the Python package.

## Cause

fsspec's `FSMap` and `exists` catch every exception.

## Fix

`fs.get_mapper` gives a mapper of Keel's own.
The caches' `exists`, and the mapper of `fsspec.get_mapper`, are fsspec's code with a bare `except`, which no exception passes. They stay open.

## Cost

None.

## Tests

`test_an_outage_is_not_taken_for_a_missing_file_and_a_ticket_finds_the_outcome`.
