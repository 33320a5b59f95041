# B9a: a leader's overdue junk keeps a censored save from being relayed again

**State:** open

## How it showed

Storm 5020198 of the handovers, at ed69f080, failed "saves keep a rate". The leader s1 ran the attack `CrowdOut`, and a save waited for the storm's last 7.6 s. s0 relayed it once, at 42.97 s, in an epoch that the joiner s5 entered only at 43.20 s.
s0 and s3 then complained all along, and each relayed one older request of the leader's own 37 times, and the save never again. s5 was served well, and did not complain. The client's retries had not yet come to s5.
This breaks promise P33. Nothing is lost. Unlike [K25](K25.md), it needs no accomplice who may write.

## Cause

A member relays only the first overdue request that it finds (`consensus/src/pacemaker/deadline.rs`), so junk that stays overdue hides those behind it. Rule L9 does not help: neither complainer had to promote a request, so neither said `Starved`.
s5 never forwarded the relayed junk. Probably the leader's other junk had filled that account in its pool, but this was not confirmed.

## Fix

None, and none was tried. Overdue requests could take turns to be relayed, by account.

## Cost

The save waits until a retry of the client reaches the remaining member. In the test none does, and it waits 26 s, about until the junk expires. Without that junk it takes 0.6 s. A leader that renews its junk was not tried, and may hold the save for longer.

## Tests

`a_member_that_missed_a_censored_save_is_told_of_it_though_older_junk_is_overdue` in `sim/tests/censorship.rs` is expected to fail.
