# UP14: `cp -r` counted each folder as 4 kB of the quota

**State:** fixed

**Found by:** a model, trying the fixes since 0.3.0.

## How it showed

2,700 folders with one tiny file each take 2.2 MB. A project with a quota of 10 MB refused them.

## Cause

The check before a step added up what `stat` gives, for folders too. `sync` had a function of its own for a size.

## Fix

Both use `LocalEntry::size`, which gives a folder none.

## Cost

None.

## Tests

`a_folder_counts_for_no_bytes_of_a_quota`, in `cli/tests/cluster/sync/passes.rs`.
