# FC35: `sync` gave a file the name of a folder that `--exclude` named

**State:** fixed

## How it showed

A model found it, trying to break [FC29](FC29.md)'s fix.

## Cause

That fix counted the folders above an excluded name as in the way, but not an excluded folder itself.

## Fix

It counts too, and `--delete` does not take it for empty.

## Cost

None.

## Tests

`folders::copies::a_file_does_not_take_the_name_of_an_excluded_folder`. Planted: `sync-overlooks-an-excluded-folder`.
