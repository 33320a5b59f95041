# K117: `recover` gives up during a slow copy of a ring's state

**State:** open

A model found it among 10,000 new seeds of the simulator: disaster 12400213. The members copy the state from two sources, and keep giving up on them. The copy takes about 70 s, and each run of `recover` waits 30 s (`PATIENCE`, `admin/src/recover/step.rs`). Nothing is lost. No fix has been tried, and nobody has shown it on real servers.
