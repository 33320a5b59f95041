# I1: a user who was removed and revoked came back with a spare invitation

**State:** fixed

## How it showed

Ada was sent two invitations, and used the second. After she was removed from her lab and revoked, she used the first, and read and overwrote the lab's project. No command could list or withdraw it.

## Cause

The catalog filed invitations by their tickets. So nothing that happened to a name could find them, and a name could have any number.

## Fix

The catalog keeps one invitation for each name (`execution/src/invitations.rs`). A new one replaces it. Revoking a user ends the invitation in her name, and so does removing her from its group, in the same request.
The administrators' invitation names their appointment, and ends with it. A dismissed manager's invitations stay ended if he is appointed again.

`keel admin users` and `keel group members` list open invitations. `keel admin revoke NAME` and `keel group remove` withdraw one. `keel login` in a profile that is enrolled already now fails, and says that the invitation is still unused.

An invitation under another name cannot be tied to a person. It is listed, and must be withdrawn by that name. The lists also show a dismissed or revoked manager's invitations until they expire, though these no longer work.

## Cost

The record has a new field and a new path, and the invitation file holds the name. After a rotation, unused invitations must be sent again. A manager's withdrawal does not give the allowance back. Speed was not measured.

## Tests

In `execution/tests/execution/groups.rs`: `a_new_invitation_ends_the_names_earlier_one` and the four tests after it. `groups::invitations_are_listed_and_withdrawn_and_none_is_left_over` in `cli/tests/cluster`.
Planted: `invitation-outlives-` with `its-replacement`, `a-revocation`, `a-removal`, `a-dismissal` and `a-rotation`, and `invitation-in-the-successors-name`.

## Attacked

**Broken, and mended.** An invitation that was made while the clocks were ahead outlived its manager's dismissal, once he was appointed again. A dismissal at such a time would have ended his later invitations. The catalog now counts dismissals, and notes the count with each invitation.
Test: `a_jump_of_the_clocks_neither_revives_a_dismissed_managers_invitation_nor_ends_a_later_one`. Planted: `invitation-outlives-a-jump-of-the-clocks`.

By reading, a manager cannot defeat a revocation by changing the invitation in that name, since the order does not hold that record.
