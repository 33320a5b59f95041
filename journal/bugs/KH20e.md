# KH20e: a split during the division of a quota lets a project exceed it

**State:** fixed

## How it showed

In a test of the rules, a ring split into halves of 450 and 50 bytes, and then took a quota of 600 bytes that had been divided before the split. The smaller half saved 250 bytes more, so the project held 750.

## Cause

Such a split halves the share ([KH20c](KH20c.md)), whatever each half holds. The larger half keeps what it has, and the smaller may still fill its share. By reading, a cap has the same flaw.

## Fix

Rule W13. A ring notes at each split what it counted, and then how much of that it has shed, which is what the other half got. A late division is then divided as if it had come before the split, for a quota and for a cap.

The same cause had two more forms. A first quota for a project that split just before gave each half all of it. And a project that split while it was over its quota lost most of that quota. Both now go by the same rule.

## Cost

42 bytes at most for each split in a ring's state, and that note is written again whenever the ring sheds. A ledger is two bytes shorter. What is left is [KH20g](KH20g.md).

## Tests

In `execution/tests/execution/splits.rs`: `halves_that_share_a_division_from_before_their_split_stay_within_the_quota`, `a_quota_that_was_meant_for_an_unsplit_project_is_divided_by_its_halves` and
`a_project_that_splits_while_it_is_over_its_quota_loses_none_of_the_quota`. The planted bugs begin with `w13-`.
