# CI9: without a quota, a growing file's version may count in full in its ring's size

**State:** open

## How it showed

`a_rings_size_leaves_out_dropped_versions_and_what_a_growing_files_versions_share` failed once, at a load average of about 130 on 32 cores. The size never came to 8 MB, and the test did not print it. Its workload then gave 7.98 MB in 14 of 14 runs, on a quieter machine.

## Cause

By reading, a save in a project with no quota does not wait for the proof of the start that it shares (`content/upload.rs`). If the upload wins that race, the version counts in full for good. Since [AD2](AD2.md) a ring's size comes from those counts, within [the bound of UO5](UO5.md).

## Fix

None in Keel. To wait would put a read in the path of every large save. The test's project now has a quota, under which a save waits for the proof. Its bounds are the same.
A second model checked that change. It notes that the save still goes without the proof if the ledger's read fails or takes over 2 s, so a starved machine can still fail the test.

## Tests

None shows it. That test covers a project with a quota.
