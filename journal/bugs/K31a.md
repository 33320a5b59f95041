# K31a: a member whose checkpoint was late dropped blocks that it had voted for

**State:** fixed

## How it showed

By reading the fix of [K31](K31.md). In the test, a member votes to commit a block, finishes a copy of the state while its checkpoint is late, and can no longer serve that block.
A copy and a checkpoint wait for the same disk, so they tend to end together. No save was seen lost. But rule H4 counts on f+1 honest holders, and a ring that cannot fetch the base of its next view stops.

## Cause

After a copy, a member executes its candidates again on the new state. Rule X5 passed over those like any other block, and a block that is passed over is dropped. The next checkpoint would have left them out of the log.
Rule X3 could do the same on an exhausted disk, to a block with a refused save, whose content is not kept.

## Fix

Neither rule applies to a block that the member has held before.

## Cost

None. Those blocks were in memory already, and their content is on the disk.

## Tests

`a_member_whose_checkpoint_is_late_keeps_its_candidates_through_a_copy` in `consensus/tests/member/offload.rs`, with the planted bug `x5-a-late-checkpoint-drops-candidates`. The case of the exhausted disk has no test.
