# CM3: `restore --delete` erased files for good, unasked

**State:** fixed

## How it showed

A model, testing the commands, found it. One older file was left in the project.

## Cause

It asked only before it emptied a project.

## Fix

[CM2](CM2.md)'s.

## Cost

As CM2.

## Tests

`consent::no_command_erases_a_file_that_it_does_not_name_without_a_yes`. Planted: `script-erases-unasked`.
