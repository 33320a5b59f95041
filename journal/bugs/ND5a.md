# ND5a: between rings and on a disk, a marker can pass an output whose mode was set afterwards

**State:** open

It is what the fix of [ND5](ND5.md) left. Such files go by their change times, which `chmod` moves. See [one pass at once](../one-pass-at-once.md#what-is-left).

**Tests.** `audit/bugs/ND5a.sh`, which is expected to fail.
