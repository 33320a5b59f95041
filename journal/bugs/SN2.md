# SN2: a version that S3 had once undeleted could be neither erased nor expired

**State:** fixed

## How it showed

A model found it, testing snapshots with S3's versioning. Version 1 was undeleted and then replaced. A later snapshot, which did not have it, kept it for good.

## Cause

`is_in_a_snapshot` took a restored version to last until the birth of the file's latest version, since nothing said when its restoration had ended.

## Fix

The version now notes its last restoration's number ([SN8](SN8.md)), so its span ends at the next kept version after that.

The span is still too long in two cases, both on the side of keeping. A version that was restored and replaced under ruleset 1 has no such number. And a snapshot of a replaced `null` version, which the rollback passed over, holds the restored one too.
Telling those apart needs a search of the file's pinned versions, which has no bound.

## Cost

Ruleset 2.

## Tests

`n2_a_restored_version_is_held_only_by_snapshots_from_before_it_was_replaced` in `execution/tests/execution/calls.rs`, and `spec/snapshots.py`. Planted: `n2-later-snapshot-holds-a-restored-version`.
