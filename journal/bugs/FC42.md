# FC42: `sync` exited with 0 without saving a folder's new permissions

**State:** fixed

## How it showed

A model found it, trying to break the commands' fixes, with another writer who saved the folder's marker meanwhile.

## Cause

Every conflict on a folder was taken to mean that someone had made the same folder.

## Fix

Unless the save was only to make the folder, the marker is read again. If it lacks the wanted permissions, that is a conflict.

## Cost

One fresh read after such a race.

## Tests

`folders::copies::a_folders_new_permissions_that_lose_a_race_are_a_conflict`. Planted: `a-folders-lost-race-counts-as-saved`.
