# NO2: `salvage` exported a part of a split project, and exited with 0

**State:** fixed. A model found it, trying to break the command.

## Cause

It asked whether some state overlaps the project, and not whether the states cover it.

## Fix

It names each range of an exported project that no state covers, and fails.

## Tests

`salvage::a_folder_that_has_a_part_of_a_split_project_names_the_rest_and_fails`.
