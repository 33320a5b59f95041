# VC1: a returning server that was killed lost the dropped saves that it was to set aside

**State:** fixed

## How it showed

A model found it. A member came back after a recovery with the last copy of 40 dropped saves, and was killed just after it had caught up. `data/set-aside` stayed empty, and `status` said that all was well. 0.3.0 does the same.

## Cause

The consensus part asked for the copy through the log's queue, where it waited for the next flush. The member forgot its state meanwhile, and the reads part stored the copied state's checkpoint through another queue. After that, a restart finds nothing to set aside.

## Fix

The store notes a dropped state at once, in a list that no queue holds up. It works that list off before any checkpoint, and before it abandons a ring. To make the write urgent would only have narrowed the race.

## Cost

A checkpoint that was asked for just before now waits for the copy too.

## Tests

`no_other_parts_checkpoint_overtakes_what_is_to_be_set_aside`, in `store/tests/store/set_aside.rs`. The simulator sets a state aside at once, and so could not show it.
