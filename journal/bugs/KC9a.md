# KC9a: a member renewed a receipt for content that it knew to be damaged

**State:** fixed

## How it showed

A member signed a receipt after a slow walk, and then dropped rotten chunks of that content which nobody could replace. Asked again, it signed a new receipt.

## Cause

Since [KC9](KC9.md), a repeated request is answered on the strength of the leases, which keep a chunk from collection but not from damage.

## Fix

When a damaged chunk cannot be replaced, the member forgets the ring's finished requests, so the next one walks again.

## Cost

Any such chunk in the ring costs a huge upload another walk. Damage that the member has not yet found does not stop a renewal, as it does not withdraw a receipt.

## Tests

`a_slow_receipt_is_renewed_without_a_walk_until_its_member_finds_damage` in `sim/tests/content.rs`, and the planted bugs `slow-receipt-is-never-renewed` and `slow-receipt-is-renewed-despite-damage`.
