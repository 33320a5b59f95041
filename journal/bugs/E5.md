# E5: a save went in the clear to a project that had been made anew as private

**State:** fixed

## How it showed

A second machine had the old, public id cached. It sent its next file unencrypted, and only then heard that the project was gone.

## Cause

A cached name was used for ever, and only a ring's refusal made the client ask again.

## Fix

The one fix for reused names is in `client/src/handle/names.rs`, which the commands and both gateways go through. Before a name is used for a save or a fresh read, the project's ring
or the catalog confirms it, with an answer that is at most 2 s old and then holds for 2 s. Creating a private project under a used name waits 5 s, so no older
confirmation outlives it.

If neither answers within 3 s, the cached name is used. So a client that is cut off for just that long can still send a save to the old project.

## Cost

A small read from the nearest server for each command, and every 2 s for each busy bucket of a gateway. In an outage a command fails up to 3 s later. Not measured.

## Tests

`removal::once_a_project_is_made_anew_as_private_no_save_is_meant_for_the_old_one` in `cli/tests/cluster`. Planted: `name-is-never-confirmed`.
