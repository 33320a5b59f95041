# KH20b: a `share` that ended as unknown applied after a later `unshare`

**State:** fixed

## How it showed

In the check of the promises, `share` ended with exit code 5 and was run again, as its error advises. Then `unshare` succeeded, and the removed user went on saving. That breaks promise P45.

## Cause

By reading, a member still held the first request, and it applied last. A change of rights has no condition, so it is good until it expires, within 120 s. Settings and memberships have none either.

## Fix

Rule W8. A client wraps each change of rights, settings, versioning, a membership or an invitation in a guard, which names the last header that it had seen. The deciding ring notes when each subject was last decided,
by an order too, and refuses the request if that was later. A private project's changes already had a condition, the keyring's position.

Going by expiry would have trusted the clients' clocks. One counter for the whole project would have let any owner hold off every change, and made unrelated changes refuse each other.
The bare operations remain valid, for a program that wants no condition. No command sends them.

## Cost

A change of something that was ever changed before takes one more request, since the first attempt has seen nothing. A ring keeps 48 bytes for each key that was ever named in a project, and a guarded request weighs twice as much.

## Tests

In `execution/tests/execution/propagation.rs`: `a_share_that_was_held_up_does_not_undo_a_later_removal` and the four tests after it. For invitations, `an_invitation_that_was_held_up_does_not_undo_a_later_withdrawal` in `groups.rs` there. With real servers: `each_change_that_a_client_makes_keeps_out_one_that_was_held_up`
in `cli/tests/cluster/settings.rs`. The planted bugs begin with `w8-`.

## A request with no guard

A ring still executes a `Share` that has no guard, which could arrive late. By reading, none of Keel's programs signs one: each goes through `submit_change`. Nobody else can take the guard off, since it is signed, and no request applies twice (rule X1).
A change in a private project always appends to the keyring at a named position, so a later change refuses it.
