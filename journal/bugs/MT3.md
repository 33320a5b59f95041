# MT3: a mount gave an old file after it had shown a later save, or its user had made one

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

A program waited for a flag, and then read the data from before it. And a file that `keel cp` had just saved was old in the same user's mount. Each showed in 5 of 5 tries.

## Cause

Each name aged by itself for 900 ms, in the mount and in the kernel, while a name that was read again came from the newest state.

## Fix

The client already has the rule: its floors rise with every answer, and are shared through the profile. The mount's cache now obeys them. Each call notes a `Need`: a time, and the floors' revision after a look at the profile.
If the floors have risen since the feed was last read, it is read again, at the user's own site, and the names in it are read again when they are used. A call's need is fixed at its start, so a folder that never rests cannot hold it up.

The kernel keeps no name, and no folder's attributes, except in a snapshot's mount. Invalidating its entries was weighed and not built. It would serve for what the mount itself learns. But nothing can reach the kernel between the end of `keel cp` and the next `stat`: a watch on the profile only races with it.

Two things had to follow:

- Saving a draft now shows the mount a colleague's save, and `rename` looks its target up. So `sed -i` would have replaced a version that no program had seen, with no copy. A version that is news counts as shown only once it is opened, or after about two seconds.
- Names pass to new inodes more often. A reader's `open` no longer fails if that happens just after its lookup, since the kernel tries again only once.

## Cost

Each part of a path costs two calls from the kernel, each of which lists a small folder of the profile. After each block that the user sees, one lookup waits for a read at her own site. With `--max-stale` or `--newest` there is no feed, so the names in use are read again then.

## Tests

`no_name_is_older_than_what_another_has_shown` and `a_mount_shows_at_once_what_its_profile_has_seen` in `mount/src/tests/states.rs`, `a_rename_keeps_a_version_that_only_its_own_lookup_has_found` beside them, and `the_kernel_keeps_nothing_older_than_the_users_own_save` in `cli/tests/cluster/mounted.rs`. Planted bug: `mount-shows-a-name-older-than-the-user-has-seen`.
The new rule now also hides `mount-lets-an-older-read-win` from the test that used to catch it, so that names the comparison with a plain file system, which still does.
