# KE5: a save went in the clear to a project that had been made anew as private

**State:** fixed

## How it showed

A second machine had the old, public id cached. It sent its next file unencrypted, and only then heard that the project was gone.

## Cause

A cached name was used for ever, and only a ring's refusal made the client ask again.

## Fix

The one fix for reused names is in `client/src/handle/names.rs`, which the commands and both gateways go through. Before a name is used for a save or a fresh read, the project's ring
or the catalog confirms it, with an answer that is at most 2 s old and then holds for 2 s. Creating a private project under a used name waits 10 s, so no older
confirmation outlives it.

## Cost

A small read from the nearest server for each command, and every 2 s for each busy bucket of a gateway. In an outage a command fails up to 3 s later. Not measured.

## Tests

`removal::once_a_project_is_made_anew_as_private_no_save_is_meant_for_the_old_one` in `cli/tests/cluster`. Planted: `name-is-never-confirmed`.

## Attacked

Silence for 3 s counted as a confirmation, and an upload that was under way went on. Now each plain chunk needs a confirmation after it has been read, and without one the save fails unsent.
So no byte that is read after `create --private` has returned goes to the old project. The wait was 5 s, which left no room for a leader's stamp or a client's clock that is 3 s out.

The tests are `removal::no_plain_bytes_are_sent_while_nobody_confirms_their_projects_name` and `removal::a_save_that_is_under_way_sends_no_more_to_a_project_that_is_made_anew_as_private`.
Planted: `silence-confirms-a-name`, `upload-outlives-its-projects-name`.

That made a save to a later ring fail while the catalog and the project's first ring had no quorum, against P37. Now the file's own ring may confirm the name, by showing that the project still has members.
Such a save takes up to 3 s longer. The test is `propagation::a_later_ring_saves_while_the_catalog_and_the_first_ring_have_no_quorum`. Planted: `only-the-first-ring-confirms-a-name`.

A ring's word counts only if every ring has erased the old project before the private one exists. A creation saw to that for the last project of the name alone. By reading, if that one's own creation had failed, a ring that was cut off
could still confirm the project before it. A private creation now finishes the removal of every plain project that has had the name, and so needs all their rings. The test shows that such a ring is asked, and not the leak itself:
`removal::a_name_is_made_private_only_once_every_earlier_plain_project_of_it_is_erased`. Planted: `private-name-waits-only-for-the-last-project`.

## The first script, run again

It gave no verdict at 71885cc6, since `keel login` now takes a key's backup only with `--backup` ([I2](I2.md)). With that flag the bug does not show: the second machine saves, and no primary's memory has the text.
The same search does find a save to a public project.
