# CL52: `publish --exclude` opened an excluded file's folder to all

**State:** fixed

## How it showed

A model, testing the clients, published a folder that lacked a subfolder of mode 700. An excluded file stayed in that, and downloads then made it with 755.

## Cause

`publish` deleted every marker that the local side lacked.

## Fix

It spares the folders above whatever it excludes, as `sync` does.

## Cost

None.

## Tests

`folders::copies::a_publication_leaves_an_excluded_files_folder_as_it_is`. Planted: `publish-deletes-an-excluded-files-folder`.
