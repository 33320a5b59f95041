# FM27: a shared lock's holder replaced a colleague's version with no copy

**State:** fixed

## How it showed

A model, trying to break [FT9](FT9.md)'s fix, read a file, took a shared lock after a colleague's save, and had `sed -i` rewrite it. The build before had kept a copy. FM28, with the same cause, is that a plain overwrite under such a lock left a needless one.

## Cause

That fix counted only an exclusive lock as a turn, so the holder's old read no longer counted either.

## Fix

That part is undone: any lock is a turn. It covers only versions from before it was taken.

## Cost

None.

## Tests

`mounted::a_shared_locks_holder_answers_for_what_its_child_overwrites`. Planted: `a-shared-lock-is-no-turn`.
