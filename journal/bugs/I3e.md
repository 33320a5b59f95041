# I3e: a profile could not follow a recovery of the catalog that had lost a handover

**State:** open

## How it showed

With real servers, one member was stopped, the administrators were changed, and the other three members were lost. `recover` brought the catalog back from the first, and then failed, saying that this member "sent a false answer".

## Cause

The survivor had not heard of the catalog's last handover, so the recovery ended that epoch a second time. A profile that has followed the handover passes over any other end of the epoch. For other rings `recover` refuses such a plan, since the catalog
has announced the later epoch.

## Fix

None. One was tried: the survey began from the catalog's epoch chain in the administrator's own profile, so that the recovery would end the later epoch. The catalog then did not come back at all. By reading, an epoch that has prepared nothing
builds on its handover, which no survivor held. That is worse, so it was undone. To let a recovery displace a handover in a client would let any old recovery order that was never used take a client back.

By reading, a new profile follows the recovery. That was not tried.

## Cost

None.

## Tests

`whoever_has_followed_a_handover_that_the_catalog_lost_follows_its_recovery` in `execution/tests/execution/orders.rs` is expected to fail. It shows the epoch chain, and not the commands.
