# FC11: in an overlay on a tmpfs, a sync missed a write through a mapping

**State:** fixed

## How it showed

A model, trying to break the fix of [XC13](XC13.md), found it. A program mapped a synced file, read it, changed it and ended. The next sync said "nothing to do".

## Cause

In a tmpfs a read maps the page writable, so the write moves no time. An overlay reports its own type, so its stamps were trusted.

## Fix

An overlay counts as a file system in memory. `FIEMAP` could tell a disk below it from a tmpfs, but not a `volatile` overlay, which ignores the `fdatasync` that a stamp relies on.

## Cost

In an overlay, as in a container's own file system, each sync reads every file, and a save reads it twice. Volumes are not affected.

## Tests

`folders::mounts::a_stamp_is_not_trusted_in_an_overlay`. Planted: `sync-trusts-a-stamp-in-an-overlay`.
