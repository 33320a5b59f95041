# NC11: `rclone move` onto links deleted the only copy

**State:** fixed, with [NC11a](NC11a.md). A model found it, trying to break [PU5](PU5.md)'s fix.

## Cause

The gateway described a link exactly as its file. So rclone skipped the copy, and deleted the source. `rclone dedupe` did the like. And `keel mv`, `cp -r`, `sync` and Python would put a link in its own file's place.

## Fix

A link has its own ETag and date: [the options](../following-links.md#a-link-is-no-copy).

Within a project, a link replaces a file only if it is shown to lead elsewhere. One that cannot be followed is refused too, since it may reach that file through a link to a folder.
The check reads before the change, and looks at one link at a time. So two links that each replace the other's file pass it.

## Tests

`test_no_tool_takes_a_link_for_a_copy_of_its_file`, and `no_link_is_moved_or_copied_onto_its_own_file` in `cli/tests/cluster` and in Python.
