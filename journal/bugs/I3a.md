# I3a: a split project's rings disagreed for good about an owner or a cap

**State:** fixed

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

## Closed

Within those minutes the takeover still worked. From the first ring's log alone, a later ring cannot tell it from a true order that was applied just before the change: the thief can sign any date, and certify any time.

So the ring now has evidence of its own. The command first shows its order to every ring of the project, with the new request `Foretell`. A ring notes the digest unless it has retired the signers, and takes from retired administrators only what it has noted.
Publishing the order in the catalog would do too, but needs a new record and a way to import it.

That costs one more update in each ring for each order, and a note of at most 8 KiB. If a ring does not answer, the command goes on, and that ring and those after it are not shown the order. Should the administrators then change before such a ring has applied the order, it passes the order over,
as described above. An order that was signed and foretold in office can still be applied in the 10 minutes.

The tests are `a_stolen_first_ring_and_retired_keys_take_over_no_later_ring` and `both_halves_of_a_split_remember_an_order_that_was_foretold`. The planted bug is `later-ring-obeys-retired-keys-unwarned`. No test with real servers changes the administrators between the two steps.

## Attacked

It held. A ring that was not shown an order, and has retired its signers, passes it over and says in its watermark that it differs. The command and `keel status` both fail on that. The same command from the new administrators mends it:
`a_later_ring_that_was_not_foretold_an_order_says_that_it_differs_until_the_order_is_given_again`.
