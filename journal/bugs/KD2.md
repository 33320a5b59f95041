# KD2: the list of projects went backward

**State:** fixed

## How it showed

With `--max-stale` and a secondary that replayed old answers, `keel project ls` lacked a project that the user had created and seen listed.

## Cause

The list was read in an anonymous session, whose floor began at zero in each process and was not raised by the user's writes.

## Fix

`projects` is now a method of `User`, and reads with the user's floor, which the profile keeps. Lookups of single names are still anonymous. Their records never go backward, and a stale list is completed from them.

## Cost

A stale list takes one more read for each project that was looked up and is not in it.

## Tests

`private_projects::the_list_of_projects_does_not_go_backward` in `client/tests/core`. Planted: `projects-listed-without-a-floor`.

## Attacked

A later command's stale list lacked a project that the user had only looked up by name. The profile keeps those records with their versions, and the list now takes the newer of each.
Test: `private_projects::the_list_of_projects_has_each_that_the_profile_has_looked_up`. Planted: `projects-listed-without-lookups`.
