# H2: a recovery used an old order, and dropped every save since

**State:** fixed

## How it showed

A recovery was interrupted after its order was signed, and the ring resumed. A later recovery found the order in the profile, and went on from its header.

## Cause

Rule F4 was kept by files in one profile, which say that an order was signed, but neither whether it was sent nor whether it still fits.

## Fix

The profile's files no longer decide anything. The fenced members agree on the successor, by one round of Paxos, after the signatures and before the order is sent (rule F4). An order that was signed and not sent
leaves nothing behind. A reservation that a certificate has overtaken is void. The members' headers are checked again after the signatures, and the command chooses again if they show later saves.

A reservation *before* the signatures was considered. It needs a third round of signatures, and makes an order binding that nobody has seen. So was a rank in the fence, with which a second administrator would cancel the first one's days of signatures.

What remains: an order must verify for ever, so someone who obtains the signed file can still hand it to servers until its epoch ends. To close that, an order would have to carry the members' consent, which changes
every verifier. That was not tried.

## Cost

Three orders for each ring in the second file, where there was one, and two more exchanges with the members. One of them waits up to 3 s for members that are gone. A new order, a field in reports, and a record in the vote log.

## Tests

In `sim/tests/seats/successors.rs`: `an_order_that_was_signed_before_later_saves_is_not_used_again` and `a_recovery_keeps_what_members_save_that_come_back_while_its_order_is_signed`.
Planted bugs: `recovery-uses-an-outdated-order`, `recovery-outdated-while-signed`. `python3 spec/model.py F4-no-files` finds the bug under the old rule.
