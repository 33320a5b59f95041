# PR9: an empty drop box said that a name was taken, of one that was too long

**State:** fixed

## How it showed

A model found it, with a name of 128 Cyrillic letters. A part that began with `.keel-` did it too.

## Cause

The ring denies a guest's odd name as it does a name that is taken, and the site worded both alike.

## Fix

The ring's rule has moved, unchanged, to `odd_part_in`, which gives the reason. The site checks it before it takes any byte.

## Cost

None.

## Tests

`test_a_drop_box_names_what_is_wrong_with_a_name_and_the_room_that_is_left`, in `crates/web/tests/test_guests.py`.
