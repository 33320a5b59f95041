# DV4: `accept-loss` made a lost right with an end into a lasting one

**State:** fixed

## How it showed

A model found it, trying to break the new rule. A restore lost `share --until`, so the member's earlier right was back for good.

## Cause

The profile noted the grant's right without its end.

## Fix

It notes that her lasting right has ended, and `accept-loss` compares lasting rights only.

## Cost

One more read for each note.

## Tests

`w28_a_lost_end_leaves_no_lasting_right_and_accepting_no_loss_ends_no_grant`, in `cli/tests/cluster/lost_names/unconfirmed.rs`.
