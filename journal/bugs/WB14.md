# WB14: a drop box's page went on showing the room that it had at first

**State:** fixed

## How it showed

A model found it, in a browser.

## Cause

The script's refresh did not ask for HTML, so the link gave it the text that is meant for `curl`.

## Fix

It asks for HTML.

## Cost

None.

## Tests

`test_a_drop_box_names_what_is_wrong_with_a_name_and_the_room_that_is_left`, in `crates/web/tests/test_guests.py`.
