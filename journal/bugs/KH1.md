# KH1: a cluster of four or five sites could not be recovered

**State:** fixed

## How it showed

After the loss of a site and one more server, `recover` needed primaries at four sites, and `add` could not list new ones, because the catalog had no quorum either.

## Cause

Only the catalog could change the directory.

## Fix

If the catalog has stopped, `add` has the administrators sign the usual order for the new servers and sites, and hands it to the primaries. They verify it, and keep it in `founding.keel` until the catalog lists those servers.
`recover` submits it as soon as the catalog saves. Such an order cannot change or bring back a server.

The records could have travelled in the recovery order. But the operator must reach a new server before planning, and every verifier of certificates would have had to read them.

## Cost

`add` first waits for one of the catalog's headers, or 10 s. `founding.keel` has a new field. Another administrator who finishes the recovery must run `add` too.

## Tests

In `cli/tests/cluster/operations.rs`: `a_cluster_of_four_sites_is_recovered_onto_new_servers`. Planted bug: `recovery-has-no-new-servers`.
In `proof/src/cluster/layout.rs`: `an_introduction_adds_a_server_and_changes_none`.
