# RV9: `restore -r` gave an old file a live folder's name

**State:** fixed

## How it showed

A model, following the causes of other bugs, found it. A download of the folder then failed. `cp -r`, `mv` and `publish` could make such a pair too.

## Cause

Only the web site looked for a clash.

## Fix

`Handle::clashes` says which of many paths would make a new one. It goes down level by level, and asks nothing about what is in a new folder.
`restore` and `cp -r` name each such file, do the rest, and exit with 4. `mv`, `publish` and `sync` refuse at the start. If `restore -r` finds both a deleted file and a deleted folder of one name, the later comes back, or both if they were there together.

A `cp` of single files still saves at any path that its user spells out, as S3 and the libraries do. To look would cost it a round trip between sites.

## Cost

A fresh round for `cp -r`, and a nearby read for each file that goes into an existing folder. Two users who race can still make a clash, since no request is conditional on another name.

## Tests

`folders::copies::no_restore_move_or_copy_of_a_folder_gives_a_file_and_a_folder_one_name`. Planted: `a-restore-hides-a-folder`.
