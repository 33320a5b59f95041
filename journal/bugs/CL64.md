# CL64: without `-r`, `restore` and `rm` of a folder succeeded and touched no file

**State:** fixed

## How it showed

A model found it, testing the commands. `rm` also took away the folder's mode 700.

## Cause

Both took the address for the folder's marker, which is an ordinary file to them.

## Fix

`rm` refuses a folder that has anything in it which the command does not name. `restore` refuses a folder, unless `--version` names a version of its marker.

## Cost

One listing for `rm` of a folder.

## Tests

`folders::copies::a_folder_with_files_is_deleted_or_restored_only_with_r`.
