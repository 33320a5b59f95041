# B18: a recovered catalog never started if its new members had seen one more certificate than the survivors

**State:** fixed

## How it showed

The lost members had pushed one last certificate to the catalog's followers, which the survivors never got. The new members were among those followers. They ignored every state that
was offered to them, and never voted.

## Cause

A state transfer takes no offer below the mirror's own state. But the consensus part, which had asked for the transfer, never got that followed state.

## Fix

If nobody offers a state, the transfer ends with the followed one, unless a recovery has dropped it (`Transfer::or_else`). The chunks part then fetches the content. The fix of [B6](B6.md) alone
let two such members copy from each other, which hid the bug, so the test now keeps them from that.

## Cost

None. No format changes.

## Tests

`the_catalog_is_recovered_though_its_new_members_have_seen_one_more_certificate` in `sim/tests/seats/catalog_joiner_ahead.rs`. Planted bug: `m6-followed-state-is-not-used`.
