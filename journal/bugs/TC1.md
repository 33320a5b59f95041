# TC1: a dead server was not replaced while a job saved and renamed files

**State:** fixed

## How it showed

A model found it while testing the core. A project kept no old versions, and had once erased one. A job saved a file of 70 kB and renamed it, ten times a second. `keel admin replace` then did not end until the job stopped. This broke promises P83 and P91.

## Cause

The fix of [CU2](CU2.md) takes a version for perhaps erased if it is gone, its project has moved something since, and has ever erased anything. A joiner gets no uploads, so each renamed file was one that it would not fetch.
Each withdrew its count of content, before it could ask for its seat.

## Fix

The backfill notes a digest of the project's erasures, from the state before the save. While that digest stands, nothing has been erased since, and it makes no guess.

## Cost

Two lookups for each large save.

## What is left

A project that erases something several times a second, beside such a job, can still hold up a joiner. A member that sends blocks still guesses about their small files, so a member that fetches them checks its content again. Both come from reading the code.

## Tests

`an_old_erasure_does_not_make_a_member_take_renamed_files_for_erased` in `sim/tests/seats/long_absences.rs`. The planted bug is `renamed-content-is-not-backfilled`.
