# I3: a retired administrator came back with an order that he had kept

**State:** fixed, by [confirmed rotations](../confirmed-rotations.md). The rule O4 that is described below is gone.

## How it showed

He changed the version that an order replaces from 1 to 3, and two others signed it. After they had retired him, he published it alone.

## Cause

An order to publish had no expiry, and did not name its administrators. `sign` did not show the version. And a change of administrators that was never published could still end a proven order.

## Fix

Every order names its administrators and its date. An order to publish, or to fence, expires after a day. It replaces only a version that was written before its date, and `sign` refuses a date that is more than a minute ahead.
A block executes an order only under the ring's own appointment, which the catalog has published. A new ring and a recovery must name the order's own administrators.

A `set-owner` order whose run failed now ends with the project's next takeover, such as the same command run again. Nobody else can submit it meanwhile ([KQ9](KQ9.md)).

The keys in a change that was signed and then abandoned are dealt with below, under [Attacked](#attacked) and [Clients and certificates](#clients-and-certificates).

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
`a_client_follows_no_recovery_under_a_change_of_administrators_that_was_never_published`. The planted bugs begin with `unpublished-`. The same check in a secondary, a survey and an introduction has no test of its own.

That costs each server one write of its `founding.keel` every ten minutes. A ring that missed a change of administrators follows their recovery of the catalog a second or two later. A profile that last read the layout while
the clocks were over a day ahead refuses a recovery of the catalog under a change that it has missed, until it is given a newer `founding.keel` ([I3c](I3c.md)).
Rule O4 also kept a server from starting: see [I3b](I3b.md). By reading only: the write of `founding.keel` is atomic, and its failure is logged and not fatal.

The fix caused two bugs: see [I3a](I3a.md), and an introduction of servers, which expired after a day so that a later recovery left them unpublished and said nothing. The job now has it signed again
(`a_recovery_publishes_what_was_introduced_more_than_a_day_before`, `expired-introduction-dropped`).

A reservation held against replay and expiry (`a_reservation_stops_no_later_epoch_and_none_after_a_day`). Only tests and the simulator keep the date of `Order::new`, `sign` refuses it, and such an order still ends with its administrators.
`sign` allows a date one minute ahead, so an order can name a version that is written in that minute. It shows that version.

## Clients and certificates

A client refused the abandoned keys only if it had read the layout since they expired, and a check of a certificate never did. Both asked for proof that the change was abandoned. Both now ask for proof that it was published.

- A client follows a recovery by other administrators than the ended epoch's only if its directory, or the catalog's epoch chain, has them. Otherwise it reads the layout and tries again, and calls nobody a liar (`check_published` in `client/src/core/cluster_view.rs`).
- A certificate already carries the catalog's epoch chain, for its project's record. That chain must have a handover to those administrators. No format has changed.

The cost is one read of the layout for a client that missed both the change and the recovery's announcement. And if the catalog itself is recovered after publishing a change and before handing over to it, an old profile needs a newer
`founding.keel` ([I3c](I3c.md)), and certificates are refused by whoever has only the cluster's id. So that this takes a failure within seconds, the members now make that handover themselves ([KH9b](KH9b.md)).

The tests are `a_client_follows_no_recovery_under_a_change_of_administrators_that_was_never_published`, `a_client_that_missed_a_change_of_administrators_follows_their_recovery_of_a_ring_that_missed_it_too`,
`a_recovery_by_unknown_administrators_is_believed_only_once_the_catalog_has_shown_them` in `client/tests/core/reads.rs`, and the vectors
`invalid-abandoned-administrators`, `invalid-abandoned-administrators-of-the-catalog` and `valid-recovered-unawares`. The planted bugs are `unpublished-recovery-read`, `unknown-administrators-make-a-liar` and `unpublished-recovery-proves-a-save`.

## Still open

The abandoned keys deceive a server that has not read the catalog since they expired, and whoever takes a `founding.keel` or an invitation that has their recovery of the catalog.

No rule can refuse them there and still recover the cluster. Take two histories. In one, a change is published while a server is down, the catalog's other members are then lost, and the new administrators fence and recover that server.
In the other, the same change is signed and abandoned, and its keys send the same server the same orders. The server has the same disk and receives the same bytes. If it refuses in both, the first cluster cannot be recovered from
its only survivor. The same holds for the file that a user is given after the first history. Only a certificate of the publication would tell them apart, and in the first history every copy of it may be lost.

The expected failure is `a_change_of_administrators_that_was_never_published_recovers_no_ring`. It shows the check that such a server is left with.

## The first script, run again

It gave no verdict at 71885cc6, since it forges the file of orders by fixed offsets, and an order now has two more fields, and the file has grounds after it. With that changed the bug does not show: the signers are shown "in place of version 3",
the kept file counts for no signature, and the retired key counts for none either. The script offers the file only to the honest command. That the catalog refuses such an order is shown by the tests above.
