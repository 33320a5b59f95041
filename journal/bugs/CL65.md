# CL65: `diff` hid a folder's permissions, which `publish` then changed

**State:** fixed

## How it showed

A model found it, testing the commands. A subfolder had 700 in Keel and 755 on the disk.

## Cause

`diff` dropped every difference between folders.

## Fix

It shows a subfolder that both sides have, if the comparison that `verify --local` uses finds a difference. The top is left out, since a copy leaves it its own permissions. `publish` still counts only files.

## Cost

None.

## Tests

`folders::copies::a_diff_shows_a_subfolder_with_other_permissions`. `diff_shows_and_publish_saves_the_permissions_that_keel_lacks` now demands its folder's line too.
