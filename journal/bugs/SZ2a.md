# SZ2a: an emptied member of a large, busy ring may not catch up

**State:** open

It is what the fix of [SZ2](SZ2.md) left. Such a member replayed only about 3,600 updates a second, for no known reason.

**Tests.** The row `wipe` of `lab/size.sh`.
