# ND7: between rings and on a disk, a marker can pass an output of the same tick

**State:** open

Within one tick of the clock files go by their sizes, which is wrong for a large manifest. See [ND5](ND5.md) and [one pass at once](../one-pass-at-once.md#what-is-left).

**Tests.** `audit/bugs/ND7.sh`, which is expected to fail.
