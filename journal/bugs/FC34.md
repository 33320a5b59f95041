# FC34: in a user namespace, a download could not replace a file whose ACL named an unmapped user

**State:** fixed

## How it showed

A model found it, trying to break [FT13](FT13.md)'s fix, which caused it. `cp` and `certificate export` said only *Invalid argument*.

## Cause

Linux shows such a user's id as -1, and refuses to set that.

## Fix

Those entries are left out, just as an owner or a group is kept only where the user may give it. But an entry may also restrict someone. If the group or the others have a right that it lacks, the command refuses, names the cause, and leaves the old file.

## Cost

A colleague whom the namespace cannot name loses her entry.

## Tests

`folders::documents::a_user_whom_the_namespace_cannot_name_is_left_out_of_an_acl_unless_that_gives_her_more`. Planted: `an-unmapped-user-loses-her-restriction`.

## What else was weighed

- **Always refusing.** The same download works in 00a1d654.
- **Writing into the old file.** That keeps the whole list, but a kill would leave half a file.
