# G5a: a crowd's burst on one ring, behind a narrow link, gets honest leaders replaced

**State:** its test passes, since [one deadline](../one-deadline.md). The rest of this page is from before that.

## How it showed

In the simulator, 400 clients saved 110 times a second to one ring, behind links of 25 Mbit/s. Their load was tripled for 5 s. Six leaders were replaced before the backlog had cleared, 12 s later.
Without the fix of [G5](G5.md) it was eight.

## Cause

Not traced in full. Only the leader's link is full, so the members measure little delay of their own, and rule L10 holds only now and then. That is on purpose, since a liar can fill its own link.
In the trace, every complaint is of a guaranteed request that is late, and the first comes 1.5 s into the burst.
The leader's answers to clients are not paced, and share that link with its proposals.

## Fix

None.

## Cost

None.

## Tests

`a_crowds_burst_on_one_ring_behind_a_narrow_link_replaces_no_leader` in `sim/tests/trials.rs`, which is expected to fail.
