# FC30: `certificate export` changed the old file's permissions, and replaced a link

**State:** fixed

## How it showed

A model found it, trying to break [CL40](CL40.md)'s fix.

## Cause

The new file got the old mode less the umask, and no owner. A link that led to nothing passed for a free name.

## Fix

The new file gets the old one's mode, and its group and owner if the user may give those. Such a link is followed, and an open descriptor is written to.

## Cost

None.

## Tests

`folders::documents::an_export_keeps_the_old_files_permissions_and_follows_a_link`. Planted: `export-narrows-permissions`.
