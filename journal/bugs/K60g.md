# K60g: a client that has followed a voided recovery order reports a loss that did not happen

**State:** fixed, by [eras](../eras.md) and [terms](../terms.md). What follows is about the rules before that.

## How it showed

While the fix of [K60f](K60f.md) was attacked, in tests of the client alone. A recovery order was signed and then voided by a higher header. A second order, with the same members, recovered the ring and lost nothing. A process was handed the first.

- It read from the ring. Every later process with that floor reported a loss, although it knew the announcement. That lasts until the profile's `memory` is removed.
- It was given a floor from another process, which had followed the second order. It reported a loss, and does so until it reads the announcement.

By reading, the members also refuse its updates that name a version, until it reads the announcement.

The fix of K60f brought this in: without the test of lineages, both reads succeed. Rule F4 voids an order only after more than f faults and a site. No data is lost, and no read gives wrong bytes.

## Cause

A certificate names its epoch only by number. If two committees of one number share a quorum of keys, a process that knows one takes the other's certificates, and gives its floor the wrong lineage.
And a process that knows one order cannot tell whether a floor from the other was dropped, or its own epoch.

## Fix

**A certificate already covers its view.** So `recover` now begins each committee in a *span* of views that the committee's hash picks, one of 2^24. Handovers carry the views on. In an epoch that the catalog has not announced, a client sets aside a certificate
from another span, and reads the catalog. So its floor never takes the voided lineage. No signed or stored format changes. Letting every vote cover the lineage would do the same, but would change every certificate.

A process can follow the other committee's handover, and so reach the announced committee with the voided cut. It then kept that cut. It now takes the announcement's, if the lineages differ.

**Only the catalog can say which of two orders went on.** Take a process that has followed order A, and is given a floor from order B. In one run A was voided, and in another B was, after it had saved. The process has the same order and the same floor in both,
and the members of either committee may answer it. So it no longer gives a verdict by itself. Its read sets the answer aside and has the catalog read, and then succeeds or reports the loss. If the catalog has announced neither by the timeout,
the read fails, and says that the ring has two histories and that work may be lost. That is true in both runs. An update that names a version fails with that error at once, or has an unknown outcome if it was sent.

**What remains.** The first case still shows where the spans do not tell the committees apart.

- The ring is the catalog. Nobody announces its epochs, so a process that refused the other committee would never read it again. It checks no span there, and believes its own order.
- An earlier Keel planned both orders, or their hashes pick one span.
- f+1 members that lie or follow the voided order draw the ring into that order's span (rule V1). Members could refuse such views, but that changes the view change, and was not tried.

There the process may also report a loss if the ring went on by a handover and not by a second order. It used to report none, even if the voided committee had saved ([K60f](K60f.md)).

## Cost

A recovered ring's views are large numbers. A process on a voided order or a dropped handover reads and saves nothing in that ring until the catalog has announced the epoch that went on. If a ring is drawn out of its span, every client waits for each of its announcements.
A leader that has just caught up proposes without a change of view only in view 0, which a recovered epoch no longer has. That was read, and not measured.

## Tests

In `client/tests/core/splits.rs`, `a_process_on_a_voided_order_takes_no_floor_from_the_other_committee` catches `span-of-a-certificate-is-ignored` and `lineage-of-a-voided-order-outlasts-the-announcement`.
`an_announced_committee_is_believed_in_any_view` catches `span-binds-an-announced-epoch`. `a_recovered_ring_counts_its_views_in_a_span_of_its_own`, in `sim/tests/seats/recoveries.rs`, catches `span-is-the-same-for-every-order`.

`a_process_on_a_voided_order_reports_no_loss_for_a_floor_from_the_later_one` and `a_floor_from_a_rival_order_is_reported_as_lost_once_the_catalog_says_so` are the two runs. They catch `loss-is-certain-without-the-catalog` and `loss-in-dispute-asks-no-catalog`.
The first used to demand that the read end on its first answer, with anything but a report of loss. It now demands that the read succeed once the catalog is read.
That is stricter about the result and looser about the time, so the old one is kept too. These are expected to fail:

- `a_process_on_a_voided_order_needs_no_catalog_to_end_its_read`, which is that old demand
- `a_user_who_has_read_under_a_voided_order_is_told_of_no_loss`, whose two orders share a span
- `a_user_who_has_only_followed_an_order_that_was_given_up_is_told_of_no_loss`, where the ring went on by a handover in the order's span. `an_order_in_its_own_span_that_was_given_up_misleads_no_process` is its control.
- `a_user_who_has_only_followed_a_dropped_handover_is_told_of_no_loss`
- `a_floor_of_format_3_beside_a_dropped_handover_shows_no_loss`, in `profile.rs`
- `a_user_who_has_read_a_forged_chain_is_told_of_no_loss_by_an_earlier_recovery`

The last four are new with the fix of [K60f](K60f.md). Each needs more than f faults and a site, or a quorum of stolen keys. They stay, since the old bug hid a loss, and these only report one too many.

## Attacks on the fix

- **A save was confirmed during a dispute, and the floor did not rise.** Once the catalog had shown that nothing was lost, a read could miss that save. An update now sets its outcome aside until the dispute is settled, and otherwise ends as unknown.
  `a_save_is_confirmed_only_once_a_dispute_is_settled` failed without that, and catches `loss-in-dispute-confirms-a-save`.
- **A healthy ring that the catalog hears nothing of.** `users_go_on_through_unannounced_recoveries_and_handovers_that_lose_nothing`, in `sim/tests/seats/recoveries.rs`, has two recoveries, a handover after each, and changes of leader.
  Its second span is below its first. Every read and conditional save succeeds.
- **A liar that draws the ring out of its span.** By reading, none can. A handover takes its first view from its batch, whose view must be the proposal's. A member enters only a view that f+1 members back, and an honest one asks for at most a round of leaders ahead.
- **Large views.** By reading, nothing loops over views or is sized by them, and each is below 2^52. The span is a multiple of 4, 7 and 10, so the first leader is the same. The span depends only on the committee and its header, so a second run signs the same order.
