# E2a: another profile's link is followed once it has lost both marks

**State:** open

## How it showed

By reading, in the fix of [E2](E2.md). The folder has no extended attributes, and the link was made anew by another tool, or lies on a `strictatime` mount.

## Cause

Nothing on the disk then tells the link from one that the user made.

## Fix

None is possible, short of refusing every link on the way to a named path, the user's own included.

## Cost

None.

## Tests

`folders::another_profiles_link_is_not_followed_once_it_has_lost_its_access_time_too` in `cli/tests/cluster` is expected to fail.
