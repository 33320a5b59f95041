# B9: one lying leader blocked nine saves in ten for ever, while `status` said that the ring was saving

**State:** fixed

## How it showed

In the simulator, a leader ordered only what one honest member guaranteed, and kept that member's share full of a stranger's refused requests. Of 60 saves, 6 were saved.
`status` and `recover` found nothing wrong, and `replace` was censored too.

## Cause

One content member was enough to keep a leader. Anyone's junk counted as hard work and could fill a share, and an excused request could wait for ever.
The operator's test could be passed by any outcome at all.

## Fix

See rules L2, L5, L8 and L9 in [leaders.md](../../docs/inside/leaders.md#the-policy). Only writers' requests count as work, so nobody else's may fill a share or an honest leader's window.
A request that has waited for 2 s is promoted. A member seconds f+1 others that go on complaining, and say that they are starved. Joins and splits are guaranteed like other orders.
Members report a leader that holds a request back, and `recover --lost` takes a ring from a named leader however well it serves.

Withdrawing only the excuse of hard work while f+1 members complain was tried first. It did not replace a leader that served its one member on time.
Seconding any lasting complaints replaced leaders that were only 100 ms slow, and the trial of that attack then missed its limit.

## Cost

f liars and one honest member with a bad link can now get an honest leader replaced, after 4 s. Each member may have one more request guaranteed. Neither was measured, and the
simulator's trials pass as they were. A primary's report has a new field, and members have a new message.

A leader can still keep its place while it answers every save within about 2 s, at a low rate. See [what still gets through](../../docs/inside/leaders.md#what-still-gets-through).

## Tests

`sim/tests/censorship.rs`, and `Attack::CrowdOut` among the storms' liars. Each rule has a test in `consensus/tests/member/watch.rs`, and a planted bug under `liveness-` or `recovery-`.

## Attacked

A follower's flood of junk, light or heavy, signed by a stranger or by itself, and on links down to 20 Mbit/s, got no honest leader deposed: see `junk_gets_no_honest_leader_deposed`.
The fix had weakened the attacks `ImitateCongestion` and `FillOwnLink`, whose load no longer counted as work. A colluding writer now signs it.
The first case, of one save a second, is `a_censor_cannot_starve_one_save_a_second`.
