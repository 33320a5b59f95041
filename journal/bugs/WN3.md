# WN3: a watch emptied a folder unasked, if its files went a few at a time

**State:** fixed

## How it showed

A model, reading the manual's warnings, found it.

## Cause

Each round's deletes were judged alone.

## Fix

A watch counts how far the folder has shrunk from its largest size, and adds that to a round's deletes. The count is kept with [the holds](WN2.md). A sync with `--yes` resets it, and so does one with `--delete` that is no watch.

To count all deletes would stop a folder that keeps its last hundred frames.

## Cost

A watch of a folder that is emptied on purpose needs `--yes`.

## Tests

`sync::watching::deletes_add_up_unless_new_files_make_up_for_them`. Planted: `a-watchs-deletes-do-not-add-up`.
