# CM2: `rm -r` emptied a project that keeps no old versions, unasked

**State:** fixed

## How it showed

A model, testing the commands, found it. All its files were in one folder.

## Cause

Each command had its own rule for when to ask, and this one went by how the address was spelt.

## Fix

`rm`, `restore`, `cp`, `mv` and `publish` pass what they will replace or delete to `Consent::to_destroy`, which goes by what the project will keep. `sync` keeps its stricter rule of 7 days.

## Cost

One fresh read for each `rm -r`, `cp -r` to Keel and `restore -r --at`. In such a project, scripts need `--yes`.

## Tests

`consent::no_command_erases_a_file_that_it_does_not_name_without_a_yes`. Planted: `script-erases-unasked`.
