# CM5: a sync within Keel saved a new version with the old labels

**State:** fixed

## How it showed

A model, testing the commands, found it. A corrected label never reached the copy, and the sync exited with 0.

## Cause

Labels were not compared, and a change of attributes saved the destination's labels again.

## Fix

Labels are part of [the one comparison](RV2.md), less those that Keel's own programs set. A label that was set at the destination is a conflict. The record has no labels, and needs none: it names the version that the last sync left, which is read if the destination has a later one.
If an earlier release recorded two versions with different labels as agreed, nothing shows who is right. That is a conflict too, unless the destination would lose no label.

## Cost

One read of the history, for a file whose labels differ and whose copy has been saved again.

## Tests

`sync::likeness::a_sync_within_keel_carries_labels_over_and_spares_the_destinations`. Planted: `labels-are-no-difference`.
