# FL1: `recover` gave up on rings that were back and saving

**State:** fixed. A model found it, by tracing a test that had failed twice in CI and never on a crowded machine.

**How it showed.** `rings_that_kept_a_lost_change_follow_the_catalog_again` failed at its last `rotate`: "a recovery has passed over these rings". The test had thrown away the result of the `recover` before that, which had exited with 5.

**The cause.** A ring that knows some administrators to be retired cannot check their recovery of the catalog. It refuses whatever carries that epoch change as `Invalid`, until f+1 of its members have vouched (W7, O5). They look once a second. A quick command got there first, and took the refusal for final. Crowding slowed the command more than the servers, and so hid it.

**The fix.** `User::submit_once`, through which every request goes, asks again if a refused request carries a recovery that its ring cannot check (`client/src/handle/vouchers.rs`). The client runs the ring's own check to know that. It waits as long as for any update, so there is no new duration.
A member's vouching now has a task of its own. It had shared one with the import that would now wait for it.

| option | why not |
|---|---|
| A loop at each of the four callers | A fifth would forget it. |
| A refusal with a name of its own | It changes an outcome, so it would do nothing at level 3. |

**The cost.** A request that is invalid for another reason, and carries such a recovery, is refused only after the wait.

**The test** is that same one, which now demands that `recover` succeeds. It loses the race in only some runs.
