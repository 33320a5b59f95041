# SN3: five commands took a version that a snapshot kept for gone

**State:** fixed

## How it showed

A model found it, testing snapshots and retention. Once a deleted file's version was past its limit, `cat --version` read it, but `restore`, `ls --deleted`, `log` and `watch` did not find it.

## Cause

The query for a history read only the section of old versions, and not that of pinned ones. So did the search for a listing's later pages.

## Fix

`state/kept.rs` reads both sections, for histories, later pages, snapshots and times.

S3's list of versions left pinned ones out until [CO33](CO33.md). To show one would promise that deleting the version above it brings it back. That would move it from the last section of the collector's walk to an earlier one, where the walk could miss it (rule U4).

## Cost

The proof of a history has one more lookup. Its nodes differ, so it needs the new version of the messages.

## Tests

`every_command_finds_a_version_that_only_a_snapshot_keeps` in `cli/tests/cluster/kept.rs`. Planted: `history-leaves-out-pinned-versions`.
