# NC11a: `rclone move --size-only` onto links deleted the only copy

**State:** fixed. It was what was left of [NC11](NC11.md).

## Cause

A link that is followed must have its file's size. With `--size-only`, rclone looks at nothing else, and with `--checksum` it falls back on sizes when there is no MD5. With `--update` the link's later date is enough.
On a local disk `rclone move -L` loses the file with each of the three, but there the user has asked to follow links. The bytes stay in the history until that expires.

## Fix

S3 follows a link only where nothing can be deleted. Elsewhere the link is listed, unlike its file, and its read fails. [Following links](../following-links.md#only-where-nothing-can-be-deleted) has the options and what is left.

## Tests

`test_no_tool_takes_a_link_for_a_copy_of_its_file`, and `where_its_file_can_be_deleted_a_link_is_listed_and_its_read_fails` in `cli/tests/cluster`.
