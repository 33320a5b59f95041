# WB13: a rename to a name that was taken said only that something had got there first

**State:** fixed

## How it showed

A model found it, in a browser. A move that a colleague's save had interrupted named no file either.

## Cause

The site replaced the words of every conflict with ones that are meant for a single file. And the ring's outcome has a number, but no path.

## Fix

A plan's conflict keeps its words. After a refused request the client looks its paths up, and names the first that has changed.

## Cost

Up to 512 reads from the nearest server, after a conflict.

## Tests

`test_a_rename_to_a_name_that_is_taken_says_so`, and `a_plan_touches_only_the_versions_that_it_saw_and_the_next_plan_goes_on`.
