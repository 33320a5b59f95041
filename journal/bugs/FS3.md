# FS3: a member that lacked most of a ring's files counted as whole

**State:** fixed

## How it showed

A model, trying to break the fix of [OP7](OP7.md), saved 120 MB past a member with a slow link. With 2 MB of them it was healthy.

## Cause

The backfill's queue was no part of the member's report.

## Fix

A member does not count while a save has waited there for 2 s (`chunks/src/shortfall.rs`).

## What else was considered

**Any save in the queue.** Every large save passes through it on every member, so no busy ring would ever be well.

## Cost

`status` exits with 8, and `/health` says 503, while a slow member trails a large upload.

## Tests

The simulator's `a_member_does_not_count_while_it_fetches_saves_that_it_missed`.
