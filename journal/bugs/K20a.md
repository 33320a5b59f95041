# K20a: an upload failed if its ring's members lost their disks in turn

**State:** fixed

## How it showed

In the check of the promises, `keel cp -` sent 14 MB in 29 s. Meanwhile each of the ring's four members lost its disk, each only after `keel status` had said that all was well.
The save ended with exit code 5: three members "could not get the content". The ring had a quorum throughout, so that broke promise P32.

## Cause

A member that refills copied the content of saved versions, and not the chunks of uploads that are under way. Only a leaver handed those on, and a lost disk has no leaver.

## Fix

When a member gets a new seat or a new voting key, each member that stays hands it the unfinished uploads, as a leaver does (`Newcomers` in `chunks/src/handoff.rs`). That covers a dead server's replacement too.
A member takes chunks on another's word only while it is new, and within the same bounds as from a leaver (rule X3). The client also sends a file again ([K20](K20.md)).

## Cost

Each change of members costs those that stay a search of the ring's chunks, at 5,000 a second. `keel status` does not wait for it, so in a ring of millions of chunks a pipe can still fail if all disks are lost within minutes. A restart ends a search.
An abandoned upload gets a new lease on the newcomer. For 48 hours, a lying member can put junk on a newcomer: up to a sixteenth of its room, and four times a project's bound on unsaved uploads. Each restart of the newcomer allows as much again.
The junk can hold the newcomer at that bound four times, for about two minutes each. It is handed on to a later newcomer like any upload.

## Tests

In `sim/tests/seats/full_disks.rs`: `an_upload_keeps_its_chunks_while_the_members_lose_their_disks_in_turn`, `a_joiner_gets_the_uploads_of_a_leaver_that_is_dead` and `only_a_newcomer_takes_uploads_on_a_members_word`.
The bounds on a liar are in `a_member_hands_a_newcomer_only_its_share_of_a_disk` and `a_member_cannot_keep_a_newcomer_at_a_projects_bound`.
The planted bugs are `uploads-are-not-handed-to-a-newcomer` and `uploads-are-taken-from-any-member`.
