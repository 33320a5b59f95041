# CL12a: after a recovery had dropped an `unshare`, members saved under the old key

**State:** fixed

## How it showed

A model found it by reading the code, and then reproduced it on real servers. A recovery dropped an `unshare`, and its author accepted the loss. A member who had not seen it saved a file, and the removed member read it.

## Cause

Only an owner's next `share` or `unshare` put a lost entry back, and only an owner looked in the later rings' copies.

## Fix

`accept-loss` puts back every change of key that an owner has seen. Whoever ran the `unshare` must run it before she can go on. In a split project whose first ring has been recovered, a writer also compares the copies once, and refuses a key that one has replaced.

If no ring has the entry, a save between the recovery and that `accept-loss` is still under the old key: neither the writer nor any server knows of the change. Entries that later rings applied under rulesets 0 and 1 are in no copy.

## Cost

After a recovery of a split private project's first ring, a process's first save takes a nearby read of each ring. `accept-loss` reads the keyring of each private project that its user owns.

## Tests

`nobody_saves_under_a_key_that_a_later_ring_knows_to_be_replaced` and `an_owner_who_accepts_a_loss_puts_back_the_removals_that_she_has_seen` in `client/tests/core/private_projects.rs`. Planted: `writer-ignores-a-later-rings-key`.
