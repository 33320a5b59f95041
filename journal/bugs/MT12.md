# MT12: removing files that a quota had refused filled the quota

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

A program wrote 12,000 files past a quota, and removed them. Their names then took the whole quota, and 4,807 removals stayed pending.

## Cause

A refused save stayed in doubt. A file with a save in doubt is saved empty before it is deleted.

## Fix

A save that Keel refuses for a quota or a right is no longer in doubt, unless an earlier try is unanswered. The log says so with an event that it already had.

A file whose save got no answer is still saved empty and then deleted, since that save may yet apply.

## Cost

Two more events in the log for each refused try.

## Tests

`removing_a_file_that_keel_has_refused_sends_nothing` in `mount/src/tests/journal.rs`.
