# WB5: the site replaced a colleague's new version after a question that did not name her

**State:** fixed

## How it showed

A model found it, using the site in a browser. An upload refreshed a long folder's list, far below the screen. Her version then counted as seen, and the question was only "exists. Save over it?".

## Cause

The page took a row in the document for a row that the user had read. And one yes covered every file of a batch, whoever had saved it.

## Fix

The question says who saved the file and when, and whether that was after the page was opened. An answer covers one author's files in one batch, and those that are newer than the page get a question of their own.

## Cost

Each question takes two more reads, for the version and its author's name. An upload that replaces nothing takes none.

## Tests

`test_an_upload_says_who_saved_what_it_replaces_and_when` and `test_a_yes_for_one_persons_files_covers_no_others`, in `crates/web/tests/test_whose_work.py`.
