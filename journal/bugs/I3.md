# I3: a retired administrator came back with an order that he had kept

**State:** narrowed

## How it showed

He changed the version that an order replaces from 1 to 3, and two others signed it. After they had retired him, he published it alone.

## Cause

An order to publish had no expiry, and did not name its administrators. `sign` did not show the version. And a change of administrators that was never published could still end a proven order.

## Fix

Every order names its administrators and its date. An order to publish, or to fence, expires after a day. It replaces only a version that was written before its date, and `sign` refuses a date that is more than a minute ahead.
A block executes an order only under the ring's own appointment, which the catalog has published. A new ring and a recovery must name the order's own administrators.

A `set-owner` order whose run failed now ends with the project's next takeover, such as the same command run again. Until then it is valid for its day, and the error says so.

**Still open.** The keys in a change that a threshold signed and then abandoned can deceive whoever has not read the catalog since that change expired, and an offline check of a certificate. A ring that was down during a true
change must be recoverable by the new administrators, and an epoch chain alone cannot tell the two cases apart. A proof of publication would need the catalog's epoch chain in the order, and would be circular for the catalog's own recovery.
No check of the order alone can do it: the signers of an abandoned change and of a published one sign the same bytes. So only the catalog's certificate could, and every proven order and exported certificate would have to carry the
catalog's founders and epochs, which grow without bound, in at most 64 KiB. A recovery of the catalog that lost the publication would still leave two true stories. That was not built.
A second signature after publication would leave a cluster with no recovery if the command died between the two.

## Cost

Signatures must be gathered within a day, and are void after a change of administrators. An order takes up to 41 bytes more, and its digest has changed.

## Tests

In `execution/tests/execution/orders.rs`: `no_order_outlasts_its_administrators_even_if_its_signers_stay`, `no_order_that_is_held_back_applies_after_a_day`, `an_order_cannot_be_kept_for_a_version_that_is_yet_to_be_written`
and their neighbours. `a_change_of_administrators_that_was_never_published_recovers_no_ring` is expected to fail. In `cli/tests/cluster/orders.rs`: `nobody_signs_an_order_that_could_be_kept_for_later`.
The planted bugs begin with `publication-`, or are `rotation-kept-for-later`, `unpublished-rotation-orders-a-ring`, `order-outlasts-its-administrators`, `order-dated-ahead-signed` and `fence-never-expires`.

## Attacked

With no server, the abandoned keys could fence any ring, have the catalog announce their recovery, show a ring a catalog of their own, and move seats by that catalog's decisions. Rule O4 closes all four. The tests are
`the_catalog_announces_a_recovery_only_under_administrators_whom_it_has_published`, `a_ring_follows_the_catalogs_recovery_under_unknown_administrators_only_on_its_members_word`,
`a_catalog_that_other_administrators_have_recovered_decides_nothing`, `no_server_obeys_a_change_of_administrators_that_has_expired_unpublished` and
`a_client_follows_no_recovery_under_a_change_of_administrators_that_expired_unpublished`. The planted bugs begin with `unpublished-`. The same check in a secondary, a survey and an introduction has no test of its own.

That costs each server one write of its `founding.keel` every ten minutes. A ring that missed a change of administrators follows their recovery of the catalog a second or two later. A profile that last read the layout while
the clocks were over a day ahead refuses a recovery of the catalog under a change that it has missed, until it is given a newer `founding.keel` ([I3c](I3c.md)).
Rule O4 also kept a server from starting: see [I3b](I3b.md). By reading only: the write of `founding.keel` is atomic, and its failure is logged and not fatal.

The fix caused two bugs: see [I3a](I3a.md), and an introduction of servers, which expired after a day so that a later recovery left them unpublished and said nothing. The job now has it signed again
(`a_recovery_publishes_what_was_introduced_more_than_a_day_before`, `expired-introduction-dropped`).

A reservation held against replay and expiry (`a_reservation_stops_no_later_epoch_and_none_after_a_day`). Only tests and the simulator keep the date of `Order::new`, `sign` refuses it, and such an order still ends with its administrators.
`sign` allows a date one minute ahead, so an order can name a version that is written in that minute. It shows that version.
