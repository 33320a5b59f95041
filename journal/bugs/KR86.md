# KR86: deleted names fill a quota

**State:** open

A model found it, [reviewing the disks](../review-of-disks.md). A name counts for good (rule W19), so a project that keeps nothing can be full.

Two fixes were weighed, and neither was built.

- **Refund the names,** at once or when the project is empty. One writer could then fill every member's disk with deleted names, under any quota or cap.
- **Drop old deleted names, and start new files above the highest number that was dropped.** Four things rest on a name's last version staying. A read at a time would leave a dropped file out. A feed or a sync that was away would miss its delete. A condition on version 0 would hold again. And a count below a file's first would read as erased. Each needs a horizon that it refuses to look past, or a false refusal becomes a wrong answer.

A later reading found more that rests on it. Every new file of such a project would begin above 1, so a version would need a mark that it is its file's first, or each read at an earlier time would fail for a gap in the counts (rule N5). A client's floor would also see a name go from a delete to nothing, and each half of a split needs the highest number.
That changes what clients verify, and it was again not built.

`w19_a_project_that_keeps_nothing_has_room` in `execution/tests/execution/counting.rs` shows it.
