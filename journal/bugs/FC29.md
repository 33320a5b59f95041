# FC29: `sync --exclude`, and `cp -r` of two sources, gave a file and a folder one name

**State:** fixed

## How it showed

A model found it, trying to break the commands' fixes. The folder could then not be downloaded whole.

## Cause

A listing of Keel has no folder whose files are all excluded, unless it has a marker. A copy compared its names with Keel's, but not with each other.

## Fix

A sync counts such a folder as in the way. A copy refuses sources that clash, before it saves anything.

## Cost

None.

## Tests

`folders::copies::neither_two_sources_nor_an_exclusion_gives_a_file_and_a_folder_one_name`. Planted: `sync-overlooks-a-folder-of-excluded-files`.
