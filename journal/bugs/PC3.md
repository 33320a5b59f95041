# PC3: `sync --delete` took other files of the same size and date for moved ones

**State:** fixed

## How it showed

A model, checking the promises, found it. Twenty files were deleted with no question.

## Cause

A move was known by its size and time alone.

## Fix

The bytes must be the recorded ones too. An inode would not do, since a new file often gets that of one just removed.

## Cost

If a sync would stop but for its moves, each new local file of a matching size and time is hashed once more. A downloaded file that was joined from S3 parts has another root, so a move of mostly such files needs `--yes`.

## Tests

`sync::three_way::only_a_file_with_the_same_bytes_counts_as_moved`.
