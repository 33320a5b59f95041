# K25: a leader passed for hard-working with refused saves, and could then hold any request back for ever

**State:** its test passes, since [one deadline](../one-deadline.md). The rest of this page is from before that.

## How it showed

The guide to leaders admitted it, and [B9](B9.md) showed it.

## Cause

Any certified request counted as work, with content that was never sent, and hard work excused every request that was not guaranteed.

## Fix

Only writers' requests count, and only the bytes that were sent. A request that has waited for 2 s is promoted whatever the leader's load (rule L8).

A leader whose accomplice may write can still look like one that is overloaded. If the accomplice keeps the shares full at all but f honest members, each of those gets only a few other saves a second through.
`keel admin replace` then removes the leader, since a joiner's request is guaranteed.

## Cost

See [B9](B9.md).

## Tests

`requests_that_anyone_can_make_up_are_no_hard_work` and `no_hard_work_lets_a_leader_hold_a_request_back_for_long` in `consensus/tests/member/watch.rs`,
with the planted bugs `liveness-junk-is-hard-work` and `liveness-nothing-is-promoted`.
What remains is shown at one member by `a_leader_whose_accomplice_fills_the_share_cannot_serve_only_what_is_guaranteed`, which is expected to fail.
