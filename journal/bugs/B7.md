# B7: clocks that jumped ahead together for seconds stopped every ring until that time came

**State:** what is left is among [the assumptions](../../docs/understand/guarantees.md#assumptions), and its test is a plain one.

## How it showed

In the simulator, the primaries' clocks were a year ahead for 3 s. No ring saved again, and a recovery got stuck.

## Cause

A ring certified whatever time a quorum's clocks showed. Its time could never fall, and outcomes, leases and old versions all ended by it.

## Fix

Two rules in [the protocol](../../docs/protocol.md#headers-and-blocks). By H6, a running member does not believe a jump of its wall clock for up to 2 minutes.
That cannot be the whole fix, since a cluster that restarts with wrong clocks looks just like one that was off for a month, and that one must come back by itself.
So by H5 a ring may leap, but the leap counts towards no age, and the ring's time falls back once the clocks are right. The state lists the spans of time that the ring
has had, and it never enters one again, which keeps "at most once".

A recovery order that sets the time back was rejected. It needs all of H5's care for outcomes and leases anyway, and an operator besides.

## Cost

- A ring that has certified a wrong time pauses when the true time gets there, for as long as the clocks were wrong and 14 minutes more. After an error of under 7 minutes it waits for that long instead.
- If all of a ring's members are suspended together for over 20 s, they refuse requests for 2 minutes after they wake.
- An outage of over 7 minutes lengthens the life of old versions and of calls' tokens by as much, which is the open bug [B7b](B7b.md).
- What was saved under wrong clocks keeps its wrong date, which is the open bug [B7a](B7a.md).
- Each block reads one more note of the state, which was not measured. The note is a new format.

## Tests

In `sim/tests/retention.rs`: `a_jump_of_the_running_members_clocks_is_not_certified`, `a_ring_that_has_certified_a_wrong_time_goes_on_once_the_clocks_are_right` and
`members_that_a_ring_needs_soon_believe_a_jump_to_the_right_time`. Also `execution/tests/execution/leaps.rs`, and the random walk in `proof/src/state/timeline.rs`. The planted bugs are `h5-` and `h6-`.

## Attacked

Code that still took time to rise was broken by a fall. Each of these has a test that failed, and a planted bug under `h5-`.

- A member whose copy of a state spanned a fall skipped the content of the versions saved since, and voted without it. A copy now ignores dates, so its later rounds look again at the other versions in each changed node, which was not measured.
- Clocks that jumped back into an old outage revived expired orders and invitations, and let a held-back order undo a later one. They are now judged by the latest time since they were made.
  So a leap that is taken back ends those that were open. A decision of the policy is still judged by the header's time, and is bound to the seating that it was made for.
- A manager's dismissal was compared with her invitations by date. It is now counted.
- The balancer waited for the wrong date before it replaced a server that had fallen silent. A fall now ends its waits.
- A receipt from a time that was taken back got its request refused for good, so an unconditional save ended as a conflict. By reading, one liar's receipt with a far date did the same to any large save after a fall.
  Such a receipt now makes the entry invalid, and a client takes none. A client whose clock is over a minute slow gets no receipts, and could not save anyway.
- A plain read took a header of the wrong time for recent: see [B7a](B7a.md).

By reading, these held: no request applies twice or after a proof that it never will, leases outlast a fall, a leader's 3 s allow no fall, and the timeline has at most 32 spans.
A pin that is made under wrong clocks stays until that date or a restart, which only delays collection.

## Still open

A ring pauses when the true time reaches one that it took back, against P31.
Keeping the outcomes of that span would not be enough to let the ring through. The span's headers stay certified, and each proves that no request which expired just before it was applied. A true request of that date, once applied,
would have a proof that it never was. So the pause can go only if requests, and the proofs of their outcomes, name the span as well as the time. That was not tried.
Ages, leases and the order of versions are also found from a header's time alone, which would no longer say which span is meant. That puts "at most once" and old versions at risk, to save one pause whose date is known, so the pause stays.
The test `a_ring_goes_on_when_the_true_time_reaches_one_that_it_took_back` in `execution/tests/execution/leaps.rs` is marked as expected to fail.
