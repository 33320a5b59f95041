# CL61: `cp -r` within Keel took away a folder's mode 700

**State:** fixed

## How it showed

A model, testing the commands, copied a folder that was made on the web site over a private one. Later downloads gave it 755.

## Cause

`User::keeping_mode` left out folders' markers.

## Fix

A marker that brings no permissions gets those of the one that it replaces, as a file does.

## Cost

One more read for such a marker, unless it is saved only if absent.

## Tests

`folders::copies::a_copy_of_a_folder_with_no_permissions_leaves_those_of_the_one_that_it_replaces`. Planted: `a-folder-loses-its-mode`.
