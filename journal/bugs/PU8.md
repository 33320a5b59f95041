# PU8: on a shared FUSE disk, `sync` unlinked a file that another machine was writing

**State:** fixed

## How it showed

A model showed it with `bindfs`.

## Cause

Linux grants a lease by its own count of writers. `sync` distrusted that on nine listed kinds of file system, and FUSE was not among them.

## Fix

It trusts a lease only on a list of local kinds. We expected overlayfs to be on that list. But it granted a lease on a file that was mapped to write, once the descriptor was closed, so it is not.

## Cost

On NTFS through FUSE and in a container's own file system, each replaced file now goes to the kept folder.

## Tests

`folders::mounts::a_file_is_kept_where_a_lease_may_miss_its_writer`.
