# FC9: `publish` and `sync --delete` deleted a key that they had left out

**State:** fixed

## How it showed

A model, trying to break the fixes of the commands and Python, found it. A recovery key had been saved by name.

## Cause

After [CM7](CM7.md)'s fix, `publish` took a key that was left out for deleted. And nothing tied a moved key to its old name.

## Fix

`Listing::spare` serves both. Neither deletes a file whose last part is the name of a key that was left out.

## Cost

Such a delete needs `keel rm`.

## Tests

`sync::secrets::a_key_is_not_uploaded_under_another_name_nor_deleted_because_it_is_left_out`.
