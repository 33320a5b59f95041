# GU4a: `mkdir` in a mount fails with `ESTALE` if a folder on the way was just made again

**State:** open

It is what the fix of [GU4](GU4.md) left, by reading.

**Tests.** None, since nobody has reproduced it.
