# WB15: sharing with a name that was nearly right said only that nobody is enrolled so

**State:** fixed

## How it showed

A model found it, in a browser. It shared with `bob` and `Bob@Demo-Lab` for `bob@demo-lab`, and was told to give a key instead. A folder's form answered with a bare error page.

## Cause

Names are compared exactly, and the error gave no hint. `forms::share` showed the form again only for a whole project.

## Fix

The error gives the names that differ only in case or by their group. It shares with none of them. A folder's form comes back as it was filled in.

## Cost

Such an error lists the users once more.

## Tests

`test_a_name_that_is_nearly_right_brings_the_folders_form_back_with_the_right_one`, in `web/tests/test_guests.py`.
