# KE17: a stranger took a removed project's name, and former members' syncs obeyed

**State:** fixed

## How it showed

A stranger created a project under a removed one's name, and shared it with a former member. One of her commands failed. Her next syncs uploaded her folder to him, and
deleted her last copy of the old data.

## Cause

The client replaced its cached name as it reported the change. The sync then had no record for the new project, and deleted by times.

## Fix

The one fix for reused names is in `client/src/handle/names.rs`, which the commands and both gateways go through. A user's first use of a name binds it to that project's id, in the
profile. Another project of that name is refused, every time, until `keel project forget`, unless she created it or accepted its fingerprint. That the creator is
the same as before does not count, since he may have been removed from the old project. A first sync now deletes nothing ([KE3](KE3.md)).

## Cost

Members must run `keel project forget` after an owner has made a project anew. The profile's file `private-projects` is format 3.

## Tests

`sync::a_sync_uploads_nothing_to_a_new_project_that_has_taken_the_old_ones_name` and `everyday::a_removed_projects_name_is_free_and_nobody_goes_on_using_the_old_one` in `cli/tests/cluster`.
Planted: `name-follows-a-strangers-project`.

## Attacked

A stranger's project stayed refused. But a running command followed a name to its user's own new project, with the old one's record and version numbers, and so could delete a file that it had never seen.
A name now means one project for a whole command. The test is `sync::a_sync_does_nothing_to_a_project_that_is_made_anew_while_it_runs`. Planted: `command-follows-a-name-half-way`.
