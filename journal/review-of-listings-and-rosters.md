# A review of listings that answer lookups, rosters and changed checkers

A model-made review, by one that wrote none of this code. It is by reading, except where a test is named.

## Found: a roster could mix two histories

A feed checks descent only on a stretch's first page, and leaves later pages to the floors. `spec/feed.py` assumes so too.
A roster is read by the visitor, who gives up a lost floor silently. If the catalog lost its history between two pages,
the cursor got the old history's serial number and the new one's mark, and passed every later check. Dropped users stayed,
and changes below that serial number were missed. The roster's era guards later calls against a recovery, but not the call
itself, nor against machines that are put back with their memory.

Now a later page of another term makes that user read the stretch again. Proving descent would spare that after a mere
change of leader, but needs a second mark in the query. The test is the last in `rosters.rs`.
Without the fix, 76 dropped users stayed and 4 of 10 later ones were missed. Its first form hung:
it put back only the disks, which the servers noticed, so they rightly stopped voting.

A torn roster fails its checksum, and an old or shared one has its own cursor. The change to Y1 only gives more, so the model needs no new step.

## Nothing found

- **Listings.** One answers only while its header is the floor, after the profile is read. Its planted bug was planted,
  and caught. A new test shows that it does answer. Gateways note no such listing. If they ever do, `Handle::peek` must
  look at the state that its `user` reads, and not at the handle's.
- **Challenges.** A member that reports a lack passes nothing by it, and `keel status` shows it as degraded. One that hides
  the lack is evasive, as before: that takes 20 unanswered in a row, which a liar who keeps most content does not reach.
- **The sync's sent requests, the feed beside a round, the hedge.** A round of the feed that is dropped is finished before a plan.
- **Checkers.** The excuses for second clicks, robbed rings and blamed secondaries each need the evidence of their case.
  The one for a killed save's number has no doctored record. The lab's checker is stricter, though `lab/machines.py` now
  estimates the clocks' difference where it bounded it. The tutorial's two assertions moved to marks in the page.
- **`core/splits.rs` against 59e05953.** Of 39 tests, 26 keep their names, there or in `histories.rs`. The moved ones were compared
  by name only. Of the other 13, eight seem to have renamed successors. Five went with the change to eras and terms.
