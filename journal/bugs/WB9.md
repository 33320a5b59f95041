# WB9: a rename merged a private folder into a shared one, unasked

**State:** fixed

## How it showed

A model found it, in a browser. `private-notes` was renamed to `paper`, which had a link. The link then showed the notes.

## Cause

The plan looked only for files of the same name.

## Fix

A plan now needs consent if anyone gets to read a file by its move, and says when it merges two folders. The site asks about both. A script is only told of a merge, since that is also how a move that was cut short goes on.

## Cost

As for [PR1](PR1.md).

## Tests

`a_move_says_who_gains_the_files_and_when_it_merges_two_folders` and `test_a_right_never_passes_with_a_name_unasked`.
