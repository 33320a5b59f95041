# KH18: the catalog never grew, and was recovered from below what its followers had

**State:** fixed

## How it showed

In a cluster that had grown from four sites to eight, two servers and a site took three of the catalog's four members. It was recovered from the fourth, which was behind, and a project with f = 2 was gone.

## Cause

`rebalance` grew a ring only to its founded size, and a recovery took headers from members alone.

## Fix

The catalog's intended size is that of the largest ring. `rebalance` grows it, and `status` asks for that, with exit code 8 once a larger ring holds files. A recovery also asks every server which header it serves, and a fenced member may copy that state from any server.

## Cost

A catalog of seven costs more than one of four. Each ring in a server's report of its holdings has a certificate. Not measured.
A secondary has a ring's map but few of its bytes. So if all who had those are lost, a recovered ring keeps versions that cannot be read, where it used to give their numbers out again.

## Tests

`the_catalog_grows_to_the_size_of_the_largest_ring` in `cli/tests/cluster/operations.rs`, and `a_recovery_goes_on_from_what_only_followers_prove` in `sim/tests/seats/successors.rs`.
Planted bugs: `recovery-leaves-the-catalog-small`, `recovery-ignores-followers`.
