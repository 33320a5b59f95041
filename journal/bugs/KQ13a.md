# KQ13a: beside one liar, a read that no other server answers exits with 7

**State:** fixed

## How it showed

While trying to break the fix of [KQ13](KQ13.md). In a test of the client, one server lied and six were silent, and the read ended as a failed verification. A fault of servers should give exit code 5, so that breaks promise P69.
No wrong bytes were returned.

## Cause

`FailureReport::into_failed_read` called a read unverified if some server lied and none gave an honest reason. Silence is no reason, and neither is being unreachable.

## Fix

A read fails verification only if more than f servers sent false answers, and none gave an honest reason. Counting silence as a reason would not do: a read seldom has time to ask every server, and one silent liar could hide all the others.

A lying secondary counts like a lying member. So if more than f servers of either kind lie, and all the others are silent, the code is still 7. Every answer has then failed verification, as the error says,
and `a_site_of_liars_is_read_around_and_a_world_of_liars_fails_verification` demands that code.

## Cost

A read whose timeout is too short to hear from f+1 servers exits with 5, even if all of them would lie. Its error still names each liar.

## Tests

`one_liar_among_silent_servers_is_an_outage` in `client/tests/core/reads.rs` failed before the fix, and catches the planted bug `one-liar-fails-verification`. `one_liar_more_than_the_ring_tolerates_fails_verification` holds the other side of the limit.
