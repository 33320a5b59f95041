# ZZ3: a cut-off mount confirms a SQLite commit that another site rolls back

**State:** open. A model found it.

In its default mode SQLite commits by removing its journal, and syncs no folder afterwards. The mount saves that removal before an unlock, but cannot in an outage, and the unlock still succeeds. The next holder finds the journal, and rolls back.
A power cut does the same on a local disk. The cure is for the removal of a journal under a lease to wait until Keel has it, and to fail otherwise. `PRAGMA synchronous=EXTRA` should avoid it, which nobody has tried.
