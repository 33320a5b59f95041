# VR9: after a mistyped name, the right only to add became the right to read

**State:** fixed

## How it showed

A model found it in the fix of [WB15](WB15.md). At a project's top the form came back with *Reader* chosen, and Ada corrected only the name.

## Cause

The page was picked by the path and the days. That of people has no right only to add.

## Fix

That right brings back the page that has it.

## Cost

None.

## Tests

`test_a_mistyped_name_keeps_the_right_only_to_add_at_a_projects_top`, in `web/tests/test_guests.py`.
