# FC38: a sync that only narrowed a colleague's file changed its group and dropped its ACL

**State:** fixed

## How it showed

A model found it, trying to break [CL66](CL66.md)'s first fix, which caused it.

## Cause

That fix replaced the file with one of the user's own.

## Fix

The sync leaves the file alone, and fails.

## Cost

See CL66.

## Tests

`folders::mounts::a_sync_that_cannot_narrow_a_colleagues_file_says_so`.
