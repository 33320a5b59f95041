# Q13a: beside one liar, a read that no other server answers exits with 7

**State:** open

## How it showed

While trying to break the fix of [Q13](Q13.md). In a test of the client, one server lied and six were silent, and the read ended as a failed verification. A fault of servers should give exit code 5, so that breaks promise P69.
No wrong bytes are returned.

## Cause

`FailureReport::into_failed_read` calls a read unverified if some server lied and none gave an honest reason. Silence is no reason, and neither is being unreachable.

## Fix

None yet. Counting silence as a reason would break `a_site_of_liars_is_read_around_and_a_world_of_liars_fails_verification`, whose other servers are silent too. Left to try: exit code 7 only if more servers lied than the faults that are allowed can explain.

## Cost

None.

## Tests

`one_liar_among_silent_servers_is_an_outage` in `client/tests/core/reads.rs` is expected to fail.
