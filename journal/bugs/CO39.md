# CO39: setting a version aside deleted the copy of the same bytes from another project

**State:** fixed. A model found it, testing the core.

## How it showed

Two projects of one ring had the same content. A survivor held its chunks for one, and had been too full to take them for the other. After a recovery, `versions.tsv` named a file that was not there, for a version that had expired.

## Cause

A copy is named by its content's hash alone, while chunks are kept by project. The second copy truncated the first, found a chunk lacking, and removed the file.

## Fix

A content is joined under another name, and renamed only when it is whole. When a folder that waited for room is completed, a whole copy counts for every line with that hash.

## Cost

One rename for each file that is set aside.

## Tests

`a_copy_outlasts_the_same_content_in_a_project_that_lacks_its_chunks` in `store/src/set_aside.rs`. Planted: `a-failed-copy-deletes-a-whole-one`.
