# K60d: a record that a recovery of the catalog dropped hides the later ones from a profile that saw it

**State:** narrowed

## How it showed

While [F9c](F9c.md) was attacked, with real processes. A profile looked up a name whose project had been removed. Three of the catalog's four members were then lost, and its recovery dropped both the claim and the removal.
Someone made a project of that name, saved a file and shared it. The first profile was told that there is no such project, with no word of a loss, and could not create one either.

## Cause

A profile keeps the catalog's record with the highest number, and such a recovery uses numbers again: see [K60](K60.md). Names are looked up anonymously, so no floor shows the loss.

## Fix

At first, a fresh lookup only forgot a removal that the catalog lacked. That stays, for a catalog that has no version of the name at all. It left every other dropped record, and any listing that was not fresh.

Each remembered record now has the epoch that the catalog's last recovery began, and records are ordered by that and then by number: rule W17 of [the protocol](../../docs/protocol.md#changes-to-several-rings), in `client/src/handle/catalog.rs`.
The header's own epoch would not do, since the catalog's members can certify a handover by themselves. A profile that learns of the recovery looks its names up again, and says where a lost project's files are ([K60e](K60e.md)).
The first case was run again with real processes, and the profile read the new project's file.

An attack on the fix found that a server's removal went by its number. So a change of that server's address on the other side of the recovery could undo the removal, or hide it. A removal now comes after every other record of that server.

If the dropped project's ring was not recovered too, nothing showed a profile the recovery until it next read the catalog, which could take an hour. It saved in that project meanwhile, though another had the name.
So each confirmation of a name now also reads the nearest copy of the catalog, while it asks the ring. Every server has a copy, so that needs no quorum. The read is anonymous, names no project, leaves no floor, and is given up after 0.5 s.
Its answer shows the recovery, and the name is then looked up again.

## Cost

- One more small read for each confirmation, which is once in a command, or every 2 s for each user and project in a gateway. If no copy answers, the confirmation takes 0.5 s.
  On loopback, with the demo's cluster on eight cores of a busy machine, the median of 100 alternating runs went from 26.2 to 28.1 ms for a small `keel cp`, and from 18.2 to 18.1 ms for `keel cat`. It was not measured over a wide area.
- The profile's memory has format 4. A file of format 3 is still read. Its records count as read after the last recovery that it knows, so that none is rolled back.
- A dropped change of administrators, removal of a server or announcement still holds in a profile that saw it, on purpose: the keys that it retired may have been stolen.
- A project whose claim was dropped keeps its name in a profile that knew it, until another takes the name. Each command then looks the name up.

## What is left

The first and the last break P19, and let a save go where nobody else looks for it. The second breaks P20.

- The copy may not show the recovery: it is cut off, lags, lies, or takes over 0.5 s. A profile then uses the dropped project until some copy shows it. One lying server is enough, if it is the one that is asked.
  To demand the word of a quorum would stop every project whenever the catalog is down, against P37.
- A read with `--max-stale` confirms no name, so a profile that makes only such reads is shown the dropped project for up to an hour. A read of the catalog beside each of those was not tried.
- A file of format 3 that knows the recovery does not say which of its records were read before it. A dropped one hides the later ones until the file is removed. To count them all as read before it would let an old copy roll the others back.

## Tests

`a_project_that_the_catalog_lost_hides_no_later_project` in `cli/tests/cluster/lost_names.rs` replaces the expected failure of that name, which renumbered a profile's file and ran no recovery. It recovers a real catalog, and covers a lost project and a lost removal.
`a_removal_that_the_catalog_lost_hides_no_later_project` in `cli/tests/cluster/projects.rs` shows the first fix.
`only_a_recovery_of_the_catalog_lets_a_lower_number_replace_a_record` and `a_memory_of_the_format_before_keeps_its_floors_and_its_records` are in `client/tests/core/profile.rs`, and `a_recovery_of_the_catalog_brings_back_no_retired_keys` and `a_servers_removal_is_final_on_either_side_of_a_recovery` are beside the code.

`a_name_means_its_new_project_at_once_if_only_the_catalog_was_recovered` in `lost_names.rs` was an expected failure, and now passes unchanged.

Three that are expected to fail show what is left: `a_name_means_its_new_project_even_if_no_copy_in_reach_shows_the_recovery` and `a_plain_read_shows_no_file_of_a_project_that_the_catalog_lost` in `lost_names.rs`, and `a_lost_project_in_an_earlier_memory_hides_no_later_project` in `projects.rs`.
The first has copies that are cut off; no test has a lying one. The last is the earlier expected failure, unchanged but for its name.

Planted: `ring-alone-confirms-a-name`, `lost-removal-hides-a-project`, `lost-record-hides-a-later-one`, `handover-rolls-a-record-back`, `earlier-memory-is-rolled-back`, `recovery-brings-back-retired-keys`, `recovery-brings-back-a-removed-server` and `recovery-brings-back-a-retired-epoch`.
