# SN7: after a power cut, a whole snapshot lacked an earlier save and had a later one

**State:** fixed

## How it showed

A model found it, testing snapshots. The servers of a split project were killed once the first ring had taken a snapshot. They came back 15 s later, and files were changed before the later ring took its part. The snapshot was listed as whole, and was read and cited with its first time.

## Cause

A later ring takes its part whenever it learns of it. Only a `snapshot create` that succeeded knew that this had been in time, and nothing stored that.

## Fix

Rule N7. Under ruleset 2 the first ring stores a split project's snapshot as unconfirmed. The call that took it confirms it once it has seen every part, and says whether they are of one instant. Until then it is listed as incomplete, it is not read, and it is not cited.

A limit on how late a ring may take its part would rest on clocks, and would still allow a wrong part within the limit. Letting a second run finish the snapshot would give it a time that its files do not have. So a snapshot that was cut short stays incomplete, and the second run says what to do.

Nothing can tell whether a snapshot of ruleset 1 was taken late. Those are read as before, and their `one_instant` is null.

## Cost

One more request, and a listing of snapshots in each ring, when a split project takes a snapshot. A byte for each snapshot. An interrupted `snapshot create` uses up its name, even if no file changed.

## Tests

`n7_a_snapshot_whose_command_was_cut_short_is_incomplete_wherever_it_shows` in `cli/tests/cluster/kept.rs`, `n7_a_split_projects_snapshot_is_cited_only_once_its_author_has_confirmed_it` in `execution/tests/execution/snapshots.rs`, and the third scene of `spec/snapshots.py`. Planted: `n7-late-part-counts`.
