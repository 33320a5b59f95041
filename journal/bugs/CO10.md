# CO10: a hung content disk passed for well

**State:** fixed

## How it showed

A model, testing the core, froze one member's content disk. A minute later all was said to be well, and one orderly stop then ended every large save.

## Cause

Votes wait only for the log's disk, and nothing watched the others.

## Fix

A pack writer that has been at one lot of work for 20 s is a [handicap](OP7.md). A disk that nothing writes to is not noticed.

## Cost

Each writing thread reads the clock when it wakes.

## Tests

`a_writer_that_gets_no_further_shows_as_a_stalled_disk`, in the store.
