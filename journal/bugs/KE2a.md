# KE2a: another profile's link is followed once it has lost both marks

**State:** fixed. A download no longer makes such a link, so the marks below have been deleted. See [Links that leave the folder](../links-that-leave-the-folder.md).

## How it showed

By reading, in the fix of [KE2](KE2.md). The folder has no extended attributes, and the link was made anew by another tool, or lies on a `strictatime` mount.

## Cause

Nothing on the disk then tells the link from one that the user made.

## Fix

A download notes each link for the whole account too, in `keel-links` in its state directory. That note is by name and target, so it holds wherever the link is copied, and by whatever tool.
It covers every profile of the account, and every machine that shares its home.

**Open:** a link that another account downloaded, and that has lost both marks. No fix is possible for that. `ln -s` with the same name and target leaves the same state on the disk and in the
account, and a link that the user made must be followed. Only refusing every link on the way to a named path would do, `/home` and the shell's working folder included.

A link whose modification time is not its birth time was at least copied by some tool. That sign was weighed, and not used: every link that a package, a backup or a new account's skeleton brings has it too.

## Cost

One more empty file and two more syncs for each downloaded link. Keel now writes outside `KEEL_HOME`, and carries on if it cannot. Not measured.

## Tests

`folders::no_profile_of_an_account_follows_a_link_that_one_of_them_downloaded` in `cli/tests/cluster`. Planted: `link-is-unknown-to-the-accounts-other-profiles`.
`folders::another_profiles_link_is_not_followed_once_it_has_lost_its_access_time_too`, whose profiles are in two accounts, is expected to fail.
