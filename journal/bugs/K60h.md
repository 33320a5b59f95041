# K60h: a gateway looked no name up after a recovery had dropped what it had seen of the catalog

**State:** fixed

## How it showed

It was suspected from reading the fix of [K60d](K60d.md), and then shown with real servers. A client that kept running, as a gateway does, looked a name up. Three of the catalog's four members were lost, and its recovery dropped that header.
The client's next lookup, of a project that was made after the recovery, failed with the error for lost work. A real `keel s3` answered each save in that project with 503.

## Cause

A client looks names up, and reads the layout and the list of users, as one anonymous user with a floor. A floor that a recovery has dropped fails every read, so that its user hears of the loss.
But this floor is in no profile, so nobody could accept the loss, and only a restart ended it. A listing of projects also copied it into the floor of the user who asked.

## Fix

The client gives that floor up once it has verified a recovery that dropped it. A lookup that is itself the first to show the recovery is made again.
Only the administrators can order a recovery, so no liar can lower the floor. The remembered records are ordered by rule W17, which needs no floor. The gateway's case was run again, and its first save succeeded.

## Cost

If the catalog has not yet reached the dropped height again, the lookup that first shows the recovery waits for that, at most until its timeout. A first listing of users may still fail, once.
A loss that only anonymous lookups had seen is not reported, as it never was by a command. A user's own floor reports hers as before.

## Tests

`a_client_that_keeps_running_looks_names_up_after_the_catalog_has_lost_what_it_saw` in `cli/tests/cluster/lost_names.rs`, and `a_floor_that_a_recovery_has_dropped_stops_no_lookup` in `client/tests/core/lost_names.rs`.
Planted: `dropped-floor-stops-lookups` and `dropped-floor-stops-one-lookup`.
