# FC12: an upload makes another program's `open` fail

**State:** open

## How it showed

A model, trying to break the fix of [XC1](XC1.md), found it. During `cp -r`, 7 of 281,340 opens with `O_WRONLY | O_NONBLOCK` failed with `EAGAIN`.

## Cause

A save takes a lease on its file for an instant, to learn whether it has a writer.

## Fix

Narrowed. The lease is given up by the very next call. A file that changed in the last 3 s gets none, and is read twice, which also keeps a disk with coarse times from hiding a second write. So a program that is at work on a file is not disturbed by a `cp`, a `publish` or a single `sync`.
The first `O_NONBLOCK` open of a file that was at rest can still fail. Three ways to do without it were weighed, and not built:

- Treat every file as [another user's](XC1a.md). Each file of the last hour is then hashed twice, and read by each sync. And a direct write that stalls for over an hour would again be half saved for good.
- Search `/proc` for writers. That misses other containers, and costs far more than the save of a small file.
- Read small files twice, and take a lease only on large ones. That passes the script, and only makes the bug rarer.

The lease is the only proof that a file has no writer, and what it prevents is a loss.

## Cost

A file that is saved within 3 s of its last change is hashed twice.

## Tests

`audit/bugs/FC12.py`, which is expected to fail.
