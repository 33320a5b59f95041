# PC12: a mount's journal of a later format was called damaged

**State:** fixed

**Found by:** a model, checking the promises.

## How it showed

`keel pending` said that the log "is damaged, or is from a later Keel", which invites its removal.

## Cause

The whole first line was compared, with one error for every case.

## Fix

The number in that line is read, and reported as for every other file.

## Cost

None.

## Tests

`a_journal_of_a_later_format_is_not_called_damaged` in `mount/src/tests/journal.rs`.
