# OP55: a user who saw only the first of two lost `rotate`s is shut out of the catalog

**State:** fixed

A model found it, testing the operator's tools. The second change added a key, and only that one was repeated. The repetition gives a say to a key that her profile has never heard of, so rule O5 refuses it. The order that proves the link is in no chain.

Two fixes were rejected at first. A recovery could carry the lost changes, which is a new format. Or a client could believe any recovery that a threshold of its own administrators has signed. But the unaware administrator is one of those, and his first recovery gives retired keys their power.

[Kept orders](../kept-orders.md) prevent the first recovery. If it happens all the same, the second of those fixes is sound once it leaves out the appointments that the client knows to have ended, and orders from before her own. If too few of her administrators sign the second recovery, she still needs a new profile.

The test is `lost_rotations::a_user_who_saw_only_the_first_of_two_lost_changes_follows_a_recovery_that_its_administrators_sign`.
