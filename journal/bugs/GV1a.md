# GV1a: an adder's sync can leave a database without its log, if a split parts them

**State:** open

It is what the fix of [GV1](GV1.md) left, by reading. The two then have no bundle, and a failure can come between their saves.

**Tests.** None, since nobody has reproduced it.
