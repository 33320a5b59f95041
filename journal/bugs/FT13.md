# FT13: an export dropped the ACL of the file that it replaced

**State:** fixed

## How it showed

A model found it, trying to break the fixes of `certificate export`. The file's group, which had no rights, could then write. A download of one file made the same mistake.

## Cause

The new file got the old one's mode, whose group bits were the ACL's mask.

## Fix

Wherever a file takes the permissions of the one that it replaces, `inherit_acl` gives it the ACL too.

## Cost

One or two more system calls for such a file. A sync or `cp -r` that brings a stored mode still keeps no ACL.

## Tests

`folders::documents::a_file_that_keeps_its_permissions_keeps_its_acl`. Planted: `a-download-drops-the-acl`.
