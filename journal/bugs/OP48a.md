# OP48a: a restore undid an `unshare` that the web site or the library had made

**State:** fixed. A model found it, reading the fix of [OP48](OP48.md).

## How it showed

An owner removed a member on the web site. After a restore and everyone's `accept-loss`, that member read a new file.

## Cause

The command took the notes of ended rights.

## Fix

`User::share` and `User::set_member` take them, in the profile of the user who acts. That is now done as soon as the first ring has decided, so a change that is cut short after that is noted too.

## Cost

One synced file for each right that is set, from any interface. A program that makes its user from a bare key has no profile, and so remembers nothing.

## Tests

`accepting_a_loss_repeats_a_removal_that_was_made_through_the_library`, in `cli/tests/cluster/lost_layout.rs`. Planted: `a-gateways-guest-notes-no-removal`.
