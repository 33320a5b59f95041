# FC23: a move that failed took the mode from its source folder

**State:** fixed

## How it showed

A model found it, trying to break the fix of [RV4](RV4.md).

## Cause

Markers moved along with the files, and did not wait for them.

## Fix

A marker is copied before any file, and deleted only once all have moved.

## Cost

Two more rounds for a folder's move to another ring.

## Tests

`a_move_of_a_folder_takes_its_own_copies_for_no_conflict`.
