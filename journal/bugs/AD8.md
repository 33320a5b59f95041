# AD8: after the seventh site had joined, a user's next project still survived only one fault

**State:** fixed

## How it showed

A model found it, growing a real cluster. The project got f = 1, and no command raises that. `keel doctor` did not check the new servers either.

## Cause

Both went by the layout that the profile had stored. That was read again only if it had no ring for the chosen f, and it always has one for 1.

## Fix

`User::faults_by_default` reads the layout fresh, for the command, the library and the site. The S3 gateway does so too. A name that is claimed already keeps its own f, or the fix would have made a repeated `project create` fail after the growth. `keel doctor` refreshes a profile's layout first.

## Cost

One more fresh read of the catalog for each creation, which needs that ring's quorum anyway.

## Tests

`a_new_project_survives_as_many_faults_as_the_cluster_now_allows`, in `crates/cli/tests/cluster/groups.rs`. The library's and the gateway's paths have no test of a growth.
