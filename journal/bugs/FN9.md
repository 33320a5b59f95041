# FN9: `accept-loss` left the addresses of a lost project's snapshots free

**State:** fixed

## How it showed

A model found it, testing CL2's fix. A recovery lost a project with its snapshot. The taker accepted the loss and made the project again, and another owner took other files under the same address.

## Cause

`accept-loss` told only the project's ring, which no longer had the project.

## Fix

If the catalog has lost the name, `accept-loss` has it kept for the lost project, as a removal would have (N8). If only the ring has lost the project, `project create` founds it again, and retires the names that the profile knows.

Doing only the second would let the owner have the name back. It was rejected, since a stranger or her other machine could then take the address.

## Cost

Ruleset 2. A lost project that had a snapshot must be made again under another name. `accept-loss` takes one more read for each project whose snapshots the profile knows.

## Tests

`n9_the_address_of_a_snapshot_whose_project_is_lost_means_no_other_files` in `cli/tests/cluster/lost_names.rs`.
