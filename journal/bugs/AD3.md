# AD3: `salvage` exited with 0 though it had left out whole projects

**State:** fixed

## How it showed

A model, testing the operator's tools, salvaged one server of five sites. It got three of five projects, and no word of the others.

## Cause

The search for gaps began from the states that were found, so it saw only the missing part of a split project.

## Fix

It begins from the projects that the folder's copy of the catalog lists. If that copy is missing, damaged, or older than the folder's other states, every ring that the folder lacks is a gap.

## Cost

A salvage of one server now fails in most clusters of over four primaries, after it has exported all that it has.

## Tests

`a_folder_that_lacks_a_project_of_the_catalog_names_it_and_fails` in `cli/tests/cluster/salvage.rs`. Planted: `salvage-ignores-the-catalog`.
