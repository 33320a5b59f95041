# B9a: a leader's overdue junk keeps a censored save from being relayed again

**State:** fixed

## How it showed

Storm 5020198 of the handovers, at ed69f080, failed "saves keep a rate". The leader s1 ran the attack `CrowdOut`, and a save waited for the storm's last 7.6 s. s0 relayed it once, at 42.97 s, in an epoch that the joiner s5 entered only at 43.20 s.
s0 and s3 then complained all along, and each relayed one older request of the leader's own 37 times, and the save never again. s5 was served well, and did not complain. The client's retries had not yet come to s5.
This breaks promise P33. Nothing is lost. Unlike [K25](K25.md), it needs no accomplice who may write.

## Cause

A member relayed only the first overdue request that it found (`consensus/src/pacemaker/deadline.rs`), so junk that stayed overdue hid those behind it. Rule L9 does not help: neither complainer had to promote a request, so neither said `Starved`.
s5 never forwarded the relayed junk. Probably the leader's other junk had filled that account in its pool, but this was not confirmed.

## Fix

Overdue requests take turns to be relayed (`consensus/src/pacemaker/relay_turns.rs`): sponsors first, then their users, and then each user's requests. The turn goes to whoever has waited longest since their last turn,
or since the request was forwarded if that is later. So renewed junk, and junk under new keys, joins the end of the line.

Guaranteed requests still go before best-effort ones. A member either promotes a best-effort save, which then has its turns, or says that it is starved (rules L8 and L9).

## Cost

No more relays than before, five overdue ones a second. Each now looks through the overdue requests of one class, and a member remembers the turns of the last two minutes.
An overdue request is relayed once in a round of all sponsors that have any, where the oldest had every relay. More of the relayed requests are new to the other members, who then forward them, within the bound that `docs/inside/leaders.md` gives.

## Tests

`a_member_that_missed_a_censored_save_is_told_of_it_though_older_junk_is_overdue` in `sim/tests/censorship.rs`, in which the save used to wait 26 s.
`overdue_requests_take_turns_to_be_relayed_however_the_leader_renews_its_junk` in `consensus/tests/member/watch.rs`, with the planted bugs under `liveness-relay-turn-`. Storm 5020198 of the handovers is clean.
