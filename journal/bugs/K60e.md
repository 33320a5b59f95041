# K60e: a recovery that drops a project's freeze leaves its removal unfinished for good

**State:** fixed, by [reconciling after a loss](../reconciling-after-a-loss.md). The checks in the client that are described below are gone.

## How it showed

While [KF9c](KF9c.md) was attacked, with real processes. After a recovery that lost saves, `keel project create` of a removed project's name exited with 2, "it is not a valid operation here", each time.

It was then brought about on purpose. One member of the project's ring was stopped, the project was removed, and the other three members were lost. The ring was recovered from before the removal. The catalog kept the removal, since other servers had copies.
`recover` said first that saves may be lost. After it:

- Three creations failed in that way. They left the name claimed: `keel project ls` listed it, and a save under it was refused.
- **A member whose profile remembered the old project saved a file in it, and read it back, with no word of the removal.** The owner could not read that file by the project's name.
- `keel project rm` and then `create` gave a project that worked. That member's profile still read the old one.

## Cause

A ring erases a project only if it has frozen it, so that a forged catalog certificate erases nothing. The recovery drops the freeze, and the ring then refuses the catalog's decision as invalid (`follow_removal` in `execution/src/removal.rs`).
A creation claims the name, and then brings the previous project's removal to its rings, so it fails there. Nothing freezes the old project again.

The member's profile asked only the ring whether the project still had its name.

## Fix

The rings are unchanged, and the client follows rule W16 of [the protocol](../../docs/protocol.md#changes-to-several-rings).

- A creation that a recovered ring refuses freezes the old project again, and has it erased, if no ring has any version of it. Otherwise, or if the creator is no owner of it, the creation goes on, and says what was left behind.
  A private creation fails with that message instead, since the old ring could confirm the name to someone who then sends plain bytes.
- After a recovery of a project's ring or of the catalog, a profile looks the name up again, once. If the name is gone or is another's, and the old project has versions, each use of the name says where they are, until `project forget`.
- `keel://NAME~ID` reaches the old project: to list, copy and delete its files, and for `project rm`. Its listing passes over rings that have erased their part.

Two other ways were weighed and not tried. A recovered ring could erase an empty project, or refuse saves, on the catalog's word. Either gives a forged certificate a power that it lacks now.

The first case was run again with real processes. All three creations succeeded, the save under the name worked, and the member's save was refused with exit code 6. In a second run the old projects had files, one was private,
and a member's S3 gateway ran throughout. The gateway refused the next save, both users read the files by the address, and the owner ended both projects as the message says.
In a third, the catalog had no quorum after the recovery. The member's save in the removed project failed with exit code 5, and a save in another project of that ring took 2.0 s.

An attack on the fix found that a read with `--max-stale` looked no name up, so a profile that made only such reads was shown the old project for good. Such a read now looks the name up after its answer, and fails if the name is gone.

The new address also reaches a project that still has its name, and `sync` and `mv` compared addresses as text. So a forced `sync --delete` from a folder onto its parent, with the project written in both ways, deleted its own source.
Both now refuse two addresses that name one project in two ways.

A lookup that settled nothing was put off for a minute, so a gateway went on saving in the removed project for that long after the catalog was back. It now holds for 4 s, which is less than the 10 s that a private project's creation waits under a used name.
A gateway in use repeats it in the background, and a further recovery ends it at once. And without a quorum only the nearest copy was asked, which may lag. Each answer is now followed by a request for a newer one, until the 2 s are over.

## Cost

- The profile's memory has format 4.
- Each profile makes two reads of the catalog for each name after a recovery. It repeats them in each command until it has read the recovery's announcement, which it does within an hour.
- If the catalog has no quorum then, each command waits up to 2 s for it, a plain read too, and so does a gateway's first request for a project after 4 s of rest. A gateway's plain reads wait once within their bound.
- Until a lookup settles the name, a gateway repeats it every second or so for each project that is in use.
- The gateways refuse the name, and give no way to the old files. Nor does the error for a private project whose name another has taken, though the creator is told.

## What is left

If no copy of the catalog shows the removal within 2 s, a member still reads the old project, and her save goes there, which breaks P19 and P61. It is kept, and she is told where once a copy answers.
If the name has become a private project's, and she has not used that one, the save is in the clear.
A liar that hands out its old headers one by one can also use up the 2 s, while the catalog has no quorum.

If no server in reach has the removal, no client can do better. Take two runs in which the same members fail and the ring is recovered from the same header. In one, the project was removed after that header, and in the other it was not.
Only the servers that are down know the difference, so the client gets the same messages in both. P37 demands that the save succeeds in the second, and P61 that it fails in the first.
That holds for the save in the clear too: the private project's claim is as unknown as the removal, and the members of a plain project have no key to encrypt with.

## Tests

In `cli/tests/cluster/lost_names.rs`, with real recoveries: `a_removal_that_a_ring_has_lost_is_finished_if_that_erases_no_save`, `a_split_project_that_is_left_behind_keeps_its_files_within_reach` and `a_plain_read_shows_no_file_of_a_project_that_has_lost_its_name`.
`a_removed_project_takes_no_save_while_the_catalog_is_down` there shows what is left, and is expected to fail.
`a_client_that_keeps_running_learns_of_a_removal_soon_after_the_catalog_is_back` shows the gateway's case, and `the_newest_copy_of_a_stopped_catalog_ends_a_name` in `client/tests/core/lost_names.rs` the copy that lags.
`a_project_is_not_synced_or_moved_onto_itself_by_way_of_its_id` is there too, with the planted bug `an-id-hides-an-overlap`.
`a_forged_removal_gets_no_owner_to_freeze_a_project` is in `client/tests/core/private_projects.rs`.

`a_ring_whose_recovery_drops_a_freeze_can_finish_the_removal` in `execution/tests/execution/removal.rs` was the expected failure. It demanded that the ring take the decision with no new freeze, which it cannot tell from a forgery.
It now demands the refusal, and then the erasure after an owner's freeze.

Planted: `name-outlives-a-recovery`, `unsettled-name-holds-for-a-minute`, `old-copy-hides-a-removal`, `plain-read-outlives-a-name`, `lost-freeze-is-not-made-again`, `lost-freeze-erases-old-versions`, `lost-freeze-erases-part-of-a-project`, `name-is-private-beside-a-plain-project` and `forged-removal-is-frozen-for`.

## The shorter pause, attacked

By reading, callers share one lookup, a liar can prolong it only to its 2 s, and an old copy cannot take a record back. The argument under "What is left" holds. No gateway was put under load while a lookup was unsettled.
