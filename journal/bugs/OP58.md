# OP58: a member that kept a lost `rotate` never votes again

**State:** fixed

A model found it, testing the operator's tools. The member was down while an unaware administrator recovered its rings. It knows that order's keys to be retired, so it never catches up, and does not set its later saves aside. Its disk keeps them. `keel status` reports it.

[OP44a](OP44a.md) mends this for followers. A member's log has its chain as a series of changes that each extend the last, so it would need a record that replaces the chain. It turned out to need none: a start believes a recovery by retired keys in its own log.

[Kept orders](../kept-orders.md) prevent the first recovery. If it happens all the same, a member now replaces its chain as a follower does, and sets its state aside at once, since the new chain cannot verify it.

The test is `lost_rotations::a_member_that_knew_of_the_lost_change_sets_its_saves_aside_and_votes_again`.
