# FC17: two jobs both won `mv -r --if-absent`

**State:** fixed

## How it showed

A model found it, trying to break the fix of [CM19](CM19.md).

## Cause

That fix took any like file for the move's own copy.

## Fix

It does so only if the profile marks this very move as begun and not ended.

## Cost

A move is finished only from the profile that began it, with the same addresses.

## Tests

`a_move_of_a_folder_takes_its_own_copies_for_no_conflict`. It used to fake the first run with `cp`, which is this bug. A quota now stops a real one.
