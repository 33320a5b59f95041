# CL58: `sync` and `publish` gave a folder the name of an excluded file

**State:** fixed

## How it showed

A model found it, testing the commands with Git's idiom for *only these files*: `*`, `!*/` and `!*.csv`.

## Cause

It is the mirror of [FC35](FC35.md). An excluded file is not in the listing, and only the folders above it were compared.

## Fix

Both commands compare the file's own name with the source's folders, and refuse. A pair that Keel has already is no obstacle.

## Cost

None.

## Tests

`folders::copies::a_folder_does_not_take_the_name_of_an_excluded_file`. Planted: `sync-overlooks-an-excluded-file`.
