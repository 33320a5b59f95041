# FG6: a large folder had no page while files moved

**State:** fixed

## How it showed

A model, testing GW8's fix, moved files among 9,000 in a project that keeps no history. Half of the pages gave 503.

## Cause

A page reads up to 10,000 names at one moment. That takes ten answers, and without old versions a move between two of them tears it.

## Fix

If that keeps failing, the page reads only the 250 names that it shows. It says that it has a part of the folder, and links to the next.

## Cost

A search then covers only that part.

## Tests

`web::a_large_folder_has_a_page_while_files_move_in_a_project_that_keeps_no_history` in `cli/tests/cluster`. Planted: `site-gives-up-on-a-torn-window`.
