# FS7: a primary whose disk hung stopped answering reads once the layout changed

**State:** fixed

## How it showed

A model, trying to break the fix of [JA1](JA1.md), froze a primary's disk and split a ring. Reads of a file in another ring then timed out.

## Cause

The thread of the reads part wrote the new `founding.keel` itself. A secondary's did too.

## Fix

One of the store's writing threads writes it. On a primary that is the vote log's, so the file is still durable before any vote in a new ring. A start refuses a log with votes of a ring that it does not know.

## What else was considered

**A thread of its own.** The consensus part would have to wait for it, and later events would pass the news of the layout.

## Cost

Votes wait for two syncs at each change of the layout.

## Tests

The server's `a_new_directory_is_stored_before_the_next_vote_and_no_machine_waits_for_that`.
