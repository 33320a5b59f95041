# SZ1a: some syncs still hold whole listings in memory

**State:** open

It is what the fix of [SZ1](SZ1.md) left. [A sync in steps](../a-sync-in-steps.md) lists the cases.

**Tests.** The row `unstreamed` of `lab/size.sh`, which misses its target.
