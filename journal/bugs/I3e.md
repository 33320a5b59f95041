# I3e: a profile could not follow a recovery of the catalog that had lost a handover

**State:** fixed. See [the later rule](../the-highest-era-wins.md). What follows is from before it.

## How it showed

With real servers, one member was stopped, the administrators were changed, and the other three members were lost. `recover` brought the catalog back from the first, and then failed, saying that this member "sent a false answer".

## Cause

The survivor had not heard of the catalog's last handover, so the recovery ended that epoch a second time. A profile that has followed the handover passes over any other end of the epoch. For other rings `recover` refuses such a plan, since the catalog
has announced the later epoch.

## Fix

None for the cause. One was tried: the survey began from the catalog's epoch chain in the administrator's own profile, so that the recovery would end the later epoch. The catalog then did not come back at all. By reading, an epoch that has prepared nothing
builds on its handover, which no survivor held. That is worse, so it was undone. To let a recovery displace a handover in a client would let any old recovery order that was never used take a client back.

A new profile was then tried, with real servers. If the lost handover only moved a seat, it follows the recovery, recovers the other rings, and gives orders. `recover` now ends by saying so, in place of an error that blames the servers.

If the lost handover appointed the administrators who sign the recovery, no profile could follow. One that knows them has followed that handover, and a new one refuses their order (rule O4). So `recover` now refuses that plan before it
changes anything, and asks for a member that has heard of the handover. A recovery by the former administrators was tried too, but their profile learnt of the change as soon as it connected.

**What remains.** Without such a member, that catalog cannot be recovered. Commands other than `recover` still call the servers liars, since an answer does not show which end of an epoch its server has followed.

The recovered catalog can also stall. In 6 of 8 runs of the first command test below, `recover` did not end until it gave up, after 5 minutes. In the one that was examined, all three joiners copied the catalog's state again and again,
and one had logged a state whose chain of epochs conflicts with its own. It was as slow in 2 of 4 runs without the spans of [K60g](K60g.md). That test passes either way.

The simulator shows the cause. Every server follows the catalog, so the joiners' mirrors have followed the dropped handover. A joiner that was down then learns of it from another follower. Its replica takes the recovery order, but
its mirror takes only a chain with a higher epoch (`Mirror::learn`), and both chains end in the same number. So the state transfer passes over the survivor's state as one of an ended epoch, and brings one of the dropped epoch.
The replica refuses that, and asks again. If no follower has heard of the handover, the same recovery ends. It also ended in a cluster that was 2 seconds old at the handover, where the joiners caught up by blocks, and not at 20, 40 or 80 seconds.

Even where it ends, the secondaries that had followed the handover stay at its last header, and accuse the recovered catalog's members. They had not moved after 90 seconds. In the control they follow.

A fix was tried: a mirror forgets its chain and its state when its own replica asks for a copy under a conflicting chain. In the simulator the recovery then ended and the catalog certified headers, but the secondaries stayed behind as before.
It was left out, since it is not known to be safe. By reading, a server's directory never gives a layout back, so the new members would vote with records that the catalog has dropped. An old recovery order that was never used could
also take a joiner's copy of the catalog back, as it could a client. Restarts and real servers were not tried with it. A whole fix needs a rule for when a recovery displaces a handover, in mirrors, directories and clients alike.

## Cost

`recover` ends with one more survey, if the catalog has ever changed its epoch.

## Tests

`whoever_has_followed_a_handover_that_the_catalog_lost_follows_its_recovery` in `execution/tests/execution/orders.rs` is expected to fail. It shows the epoch chain, and not the commands.
Those are in `cli/tests/cluster/orders.rs`: `a_recovery_that_the_operators_profile_cannot_follow_says_so_and_blames_no_server` and `the_catalog_is_not_recovered_by_administrators_whose_appointment_it_has_lost`, with the planted bug
`catalog-recovered-where-nobody-can-follow`. The steps with a new profile took minutes, and are in no test.

`the_catalog_is_recovered_though_its_joiners_have_followed_the_handover_that_it_lost`, in `sim/tests/seats/catalog_lost_handover.rs`, shows the stall and is expected to fail. Its control differs only in that the followers are down during the handover.
