# DV3: whoever may only add could hide another's folder

**State:** fixed

## How it showed

A model found it, trying to break the new rule. She saved a file with a folder's name, and every mount then showed only the file.

## Cause

The ring checked only the exact path, and kept to a tree only if the request asked.

## Fix

Her saves always keep to a tree.

## Cost

Through S3, her save of a name whose folder would span two rings is refused.
The same find showed that a log which she adds beside another's database changes what SQLite reads. No ring can know all such sidecars, so the manual says that.

## Tests

`w28_whoever_may_add_creates_in_her_folder_and_does_nothing_else` in `execution`, and `w28_an_instrument_adds_to_one_folder_and_a_visitor_reads_until_her_time_is_up`, in `cli/tests/cluster/grants.rs`.
