# RV3: `cp -r` erased files for good, unasked

**State:** fixed

## How it showed

A model, testing the commands, found it. The project kept no old versions.

## Cause

It never looked at its destination.

## Fix

[CM2](CM2.md)'s. A file that has the same bytes already does not count.

## Cost

In such a project it lists the destination, and compares the files that both sides have. A file that appears after that listing is still replaced.

## Tests

`consent::no_command_erases_a_file_that_it_does_not_name_without_a_yes`. Planted: `script-erases-unasked`.
