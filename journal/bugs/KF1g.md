# KF1g: `--timeout` did not apply to the lookup of a name

**State:** fixed

## How it showed

With three of seven members paused, `keel --timeout 1 cat` of a project that the profile did not know failed after 13 s. With `--timeout 20` and no server running it also failed after 13 s, and so did a gateway's request. That breaks P70.

## Cause

The catalog is read in an anonymous session that all of a client's users share. That session always had the default of 10 s.

## Fix

Commands and gateways give that session their timeout too (`set_catalog_patience` in `client/src/handle/catalog.rs`). The first case now fails after 2 s, which is two requests.

## What is as it was

The timeout is for each request, and not for a command. This bug was found while tracing why `keel --timeout 5 cp` takes 11 to 14 s to fail without a quorum, which has another cause. A save first tries, up to three times, to confirm that
its project still has its name. Each try ends after 3 s, or after the timeout if that is shorter. The command goes on, since its own ring may yet answer, and fails with the first request that it cannot do without.
For timeouts of 1, 5 and 10 s that took 4, 14 and 19 s. A read of the cluster's layout keeps its own limit of 3 s.

## Cost

None.

## Tests

`the_timeout_applies_to_the_lookup_of_a_name` in `cli/tests/cluster/s3.rs`. Planted: `catalog-ignores-the-timeout`.
