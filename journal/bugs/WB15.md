# WB15: sharing with a name that is nearly right says only that nobody is enrolled so

**State:** open

## How it showed

A model found it, in a browser. It shared with `bob` and `Bob@Demo-Lab` for `bob@demo-lab`, and was told to give a key instead. A folder's form answered with a bare error page.

## Cause

Names are compared exactly, and `nobody_is` in `client/src/handle/person.rs` gives no hint. `forms::share` shows the form again only for a whole project.

## Fix

None has been tried.

## Tests

`audit/bugs/WB15.sh`, which is expected to fail. It shows only the case of a letter.
