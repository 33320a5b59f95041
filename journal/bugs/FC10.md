# FC10: a key with another ending was still uploaded

**State:** fixed

## How it showed

A model, trying to break the fixes of the commands and Python, found it. It was `recovery-key.txt`.

## Cause

[CM7](CM7.md)'s listing reads only files with three endings.

## Fix

Each file of a folder is checked as it is about to be saved. A key is then an error, and is not saved.

## Cost

One more small read for each file that is uploaded.

## Tests

`sync::secrets::a_key_is_not_uploaded_under_another_name_nor_deleted_because_it_is_left_out`.
