# CO33 and SN3a: S3 passed over a version that only a snapshot kept

**State:** fixed

## How it showed

A model found CO33, testing the core. In a versioned bucket, a deleted object's last version was past its limit, and in a snapshot. Deleting the marker succeeded, and the object stayed absent, though its version could be read by id. SN3a, which a model noted while fixing SN3, is that `ListObjectVersions` left that version out.

## Cause

A rollback looked only in the history, so the gateway hid pinned versions. The collector walks pinned versions last, and would miss one that moved back.

## Fix

From ruleset 2 on, a rollback returns a pinned version to the history, and retention pins it again later. The collector notes each rollback during its walk, as it notes each move (rule U4). The gateway then shows every kept version.

Refusing the delete was simpler, but P76 says that the version below becomes current.

## Cost

Ruleset 2. The collector makes one lookup for each rollback during a walk. A tool that deletes every listed version now gets `AccessDenied` for those that only a snapshot keeps, as it did for a snapshot's other versions.

## Tests

`s3_finds_a_version_that_only_a_snapshot_keeps_below_a_marker` in `cli/tests/cluster/kept.rs`, `n2_a_rollback_makes_a_pinned_version_current_and_the_next_save_pins_it_again` in `execution/tests/execution/snapshots.rs`, and `a_pinned_version_that_is_made_current_behind_a_reconciliation_is_spared` in `sim/tests/retention.rs`. Planted: `n2-rollback-passes-over-a-pinned-version`, `u4-walk-misses-a-version-that-a-rollback-unpins`.

The seeded test of snapshots has its own small collector. It lost a version as soon as rollbacks changed, which showed that the danger was real. It now notes rollbacks as the real one does.
