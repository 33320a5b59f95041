# K117: `recover` gives up during a slow copy of a ring's state

**State:** fixed

A model found it among 10,000 new seeds of the simulator: disaster 12400213. The members copy the state from two sources, and keep giving up on them. The copy takes about 70 s, and each run of `recover` waits 30 s (`PATIENCE`, `admin/src/recover/step.rs`). Nothing is lost, and nobody has shown it on real servers.

## Fix

A step's 30 s begin again whenever a member that is behind reports more bytes copied, or a higher certificate. A liar can thus draw a failing step out to an hour.
The first try asked only the members that say that they are copying. A fenced member says that it is fenced.

## Tests

`a_recovery_waits_for_a_slow_copy_that_moves` in the simulator, which failed with that first try. The old seed is clean, but any change of the code gives it another course.
