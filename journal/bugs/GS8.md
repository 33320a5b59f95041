# GS8: an adder's second sync overwrote a conflict

**State:** fixed. A model found it.

She cannot read, so a sync saved unconditionally if an earlier request might have applied. That note stayed after a conflict too. A conflict is now marked among the name's requests, and the ring lets her replace only what the same device saved, not the same person.
Left (GS8a): after a kill or an outage, two folders on one device can still replace each other's file. The earlier one stays in the history.
