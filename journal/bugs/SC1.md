# SC1: a member that refills one ring is accused in its others

**State:** fixed

## How it showed

A member starts with an empty disk, and one of its rings takes over about 90 s to copy. `keel status` then says that it does not show its content, in the rings that it has finished. Those show no fault to spare.
With 5 million files that lasted for over ten minutes. With one large file it did not show within two.

## Cause

`chunks/src/challenge.rs`. Members challenge it in the ring that it is copying. Its honest `NotYet` counts as unanswered, and 20 in a row make it evasive. The record is the server's, so the doubt is shown against every ring in which it votes.

## Fix

A doubt names the ring of the last unanswered challenge, and counts only if the member claims to vote there. The member likewise ignores a challenger's doubt in a ring whose content it does not claim to have.

A count for each ring was the other design. With a hundred rings, 20 unanswered challenges in one would take hours.

## Tests

`a_member_that_refills_one_ring_is_not_doubted_in_its_others` in the simulator.
