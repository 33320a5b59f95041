# GV2: after a recovery, an adder's sync never saved its lost files again

**State:** fixed. A model found it.

Her sync compared a file only with its record. Now each plan first learns its rings' eras by a fresh read, which costs a round trip, and a watch scans when one has changed.
A name that was recorded in an earlier era is offered again, with its bytes, on a condition that cannot hold. The conflict tells its latest version:

| the latest version | what she does |
|---|---|
| The recorded one, or a later one of its era | Nothing. The ring has kept her save. |
| None, or another delete | Saves it as new. |
| An earlier one | Replaces it, if the ring lets her. |
| One of a later era | Reports a conflict, since her save may be lost. |

**The cost** is that she sends the whole folder once after a recovery. A version can outlive its bytes, and she can neither fetch them nor get receipts without sending them.

The test is `whoever_may_only_add_saves_again_what_a_recovery_has_dropped`. No test has a version without its bytes, or a watch.
