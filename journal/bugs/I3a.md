# I3a: a split project's rings disagreed for good about an owner or a cap

**State:** narrowed

## How it showed

The administrators changed just before or after a `set-owner` or `set-quota`. The project's first ring applied the order, and a later ring passed over it.

## Cause

A later ring checked the order against its own appointment. Rings change that at different moments.

## Fix

Only the first ring judges whether the signers are in office. A later ring checks that they once were, or were named by those who were.

## Cost

Whoever has both a project's first ring and a threshold of retired keys can now take the project over in its other rings too.

## Tests

In `execution/tests/execution/orders.rs`, `a_projects_later_ring_follows_an_order_whether_it_has_earlier_or_later_administrators`. The planted bug is `later-ring-judges-the-administrators`.

## Narrowed

A later ring obeyed retired keys for ever, against P49 and P56. It now does so for 10 minutes of its steady time after it has taken the new appointment. The test is
`a_stolen_first_ring_and_long_retired_keys_take_over_no_later_ring`, and the planted bug is `later-ring-obeys-retired-keys-for-ever`.

That costs a note in each ring's state. And a later ring passes a true order over if it can read no copy of the first ring's log in those 10 minutes, or is recovered under new administrators before it has applied the order.
The order's command has then failed, `keel status` reports the ring, and the same order from the new administrators mends it.

## Still open

Within those minutes the takeover works. The ring sees the same as when a true order was applied just before the change: the thief can sign any date, and certify any time. To refuse both would bring back the first bug whenever the two
fall close together. To take the appointment only after the first ring has would let the thief keep the retired keys in office.

That is a proof. In one history the retired administrators sign the order while in office, the first ring applies it, the change of administrators follows, and the later ring takes the change before it reads the order. In the other, the thief signs the same order
afterwards, and certifies the same block with the same time. The later ring receives the same bytes at the same moments, so it applies both or neither. Neither means that a true order which the first ring has applied never reaches the others. The 10 minutes only choose where one error ends and the other begins.
The proof holds for the messages that rings have now. If such orders were published in the catalog first, a later ring could see that one came before the change. That was not tried.

The test `a_stolen_first_ring_and_retired_keys_take_over_no_later_ring` in `execution/tests/execution/orders.rs` is marked as expected to fail.
