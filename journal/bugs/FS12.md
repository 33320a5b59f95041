# FS12: a short surge split a ring that was already busy

**State:** fixed

A surge was left out of a ring's average only if it was over three times that average. A ring at 70% of its limit that doubled for two periods went over it, and split for good.

From ruleset 3 on, a ring splits only for a rate that it has kept up for three whole periods. See [placing by load](../placing-by-load.md#lasting-load).

The test is `a_short_surge_does_nothing_to_a_ring_that_is_already_busy`, in `execution/tests/execution/balance_model.rs`.
