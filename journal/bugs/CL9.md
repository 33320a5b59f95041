# CL9: a mapper and a cache took an outage for a missing file

**State:** fixed

## How it showed

A model found it, testing the Python package.

## Cause

fsspec's `FSMap` and `exists` catch every exception.

## Fix

Every mapper over Keel is Keel's own ([FP7](FP7.md)). A cache's `exists`, `isfile` and `isdir` are too ([FP5](FP5.md)), and catch only a missing file.

## Cost

None.

## Tests

`test_an_outage_is_not_taken_for_a_missing_file_and_a_ticket_finds_the_outcome`.
