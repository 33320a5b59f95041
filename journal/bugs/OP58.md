# OP58: a member that kept a lost `rotate` never votes again

**State:** open

A model found it, testing the operator's tools. The member was down while an unaware administrator recovered its rings. It knows that order's keys to be retired, so it never catches up, and does not set its later saves aside. Its disk keeps them. `keel status` reports it.

[OP44a](OP44a.md) mends this for followers. A member's log has its chain as a series of changes that each extend the last, so it would need a record that replaces the chain. That was not tried. Its script in `audit/bugs` is expected to fail.
