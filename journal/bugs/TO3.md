# TO3: what was erased came back with a restore, and nobody was told

**State:** fixed

## How it showed

A model found it, testing the runbook. Bob read a project that its owner had erased. Erased versions and removed snapshots came back too.

## Cause

None of those left a note in the profile.

## Fix

Each leaves one, in `erasures/`. `accept-loss` erases the version and removes the snapshot again. It names the project, and takes away the rights of all but its owners. It does not erase that, since another owner may have saved there since.

## Cost

A small file for each, which stays, and a read for each at every `accept-loss`. An S3 gateway notes nothing, since a tool may erase millions of versions. A version that is the latest again is only named.

## Tests

`accepting_a_loss_repeats_a_removal_after_an_earlier_lowering_and_erases_again`, in `cli/tests/cluster/lost_layout.rs`.
