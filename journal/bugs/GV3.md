# GV3: after a kill, an adder's sync left the wrong bytes in Keel

**State:** fixed. A model found it.

A file with its recorded bytes counted as agreed, though a request with other bytes had got no answer.

Such a name is now never agreed. If the latest version is the recorded one or that request's, and she may replace it, she saves again. That also keeps a request which is still on its way from applying.
After a day she may not, so she asks the ring as for GV2. If the recorded version stands, the doubt ends, and otherwise she reports a conflict.

The test is `a_sync_that_may_only_add_replaces_no_file_but_its_own_after_a_kill`.
