# K60d: a record that a recovery of the catalog dropped hides the later ones from a profile that saw it

**State:** fixed, by [reconciling after a loss](../reconciling-after-a-loss.md). The checks in the client that are described below are gone.

## How it showed

While [KF9c](KF9c.md) was attacked, with real processes. A profile looked up a name whose project had been removed. Three of the catalog's four members were then lost, and its recovery dropped both the claim and the removal.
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

That left three ways in, which are now closed:

- **A read with `--max-stale` confirmed no name,** and showed the dropped project for up to an hour. It now reads a copy of the catalog while it asks the ring, unless the client has seen a header of the catalog that is within the read's own bound.
- **The copy could be of any age,** so one server that lagged or lied hid the recovery. If the nearest copy is older than 2 s, or than a plain read allows, the other servers are now asked for one that is not, within the same 0.5 s.
- **A client that keeps running had a floor in the catalog** from its earlier lookups. If the recovery dropped that header, the new lookup failed each time, and the ring's word held for good. That lookup now uses no floor. Rule W17 already keeps an old copy from taking a record back.

A client's users share these reads, and a client in use repeats them in the background once a second (`client/src/handle/lease.rs`). So a busy gateway waits for none, even while the catalog is down.

## Cost

- One more small read in a command, a plain read too, and one a second in a gateway that is in use.
- While the catalog has no quorum, each command that saves or reads afresh takes 0.5 s longer, and so does a gateway's first request after 2 s of rest. So does a plain read, once the catalog has been down for longer than its bound.
  A site that is cut off has copies of the catalog and of the ring that are about equally old, so its plain reads wait for nothing until they are nearly too stale.
  On loopback, with the demo's cluster on eight cores of a busy machine, the median of 100 alternating runs went from 26.2 to 28.1 ms for a small `keel cp`, and from 18.2 to 18.1 ms for `keel cat`. That was for the first read of a copy. Plain reads and a wide area were not measured.
- The profile's memory has format 4. A file of format 3 is still read. Its records count as read after the last recovery that it knows, so that none is rolled back.
- A dropped change of administrators, removal of a server or announcement still holds in a profile that saw it, on purpose: the keys that it retired may have been stolen.
- A project whose claim was dropped keeps its name in a profile that knew it, until another takes the name. Each command then looks the name up.

## What is left

Both break P19, and let a save go where nobody else looks for it. The first breaks P20 too.

- No recent copy may show the recovery within 0.5 s: those that have it are cut off or slow, or the members of the ended epoch have resumed and certify new headers. A profile then uses the dropped project until some copy shows it.
  Where they are cut off, no client can do better. Take two runs in which the client reaches only the project's members. In one, the catalog has merely lost its quorum. In the other, it has been recovered elsewhere, and the name is another's.
  The client gets the same messages in both. P37 demands that the save succeeds in the first, and P19 that it fails in the second. A longer wait would help only where they are slow, and each command would pay it while the catalog is down.
- A file of format 3 that knows the recovery does not say which of its records were read before it. A dropped one hides the later ones until the file is removed. To count them all as read before it would let an old copy roll the others back.

## Tests

`a_project_that_the_catalog_lost_hides_no_later_project` in `cli/tests/cluster/lost_names.rs` replaces the expected failure of that name, which renumbered a profile's file and ran no recovery. It recovers a real catalog, and covers a lost project and a lost removal.
`a_removal_that_the_catalog_lost_hides_no_later_project` in `cli/tests/cluster/projects.rs` shows the first fix.
`only_a_recovery_of_the_catalog_lets_a_lower_number_replace_a_record` and `a_memory_of_the_format_before_keeps_its_floors_and_its_records` are in `client/tests/core/profile.rs`, and `a_recovery_of_the_catalog_brings_back_no_retired_keys` and `a_servers_removal_is_final_on_either_side_of_a_recovery` are beside the code.

`a_name_means_its_new_project_at_once_if_only_the_catalog_was_recovered` in `lost_names.rs` was an expected failure, and now passes unchanged. So was `a_plain_read_shows_no_file_of_a_project_that_the_catalog_lost`.
`client/tests/core/lost_names.rs` has servers that keep old copies: `an_old_copy_of_the_catalog_hides_no_recovery_that_another_shows`, `a_client_that_has_seen_dropped_headers_of_the_catalog_still_learns_that_a_name_is_lost`
and `a_project_works_while_every_copy_of_the_catalog_is_old`.

Two that are expected to fail show what is left: `a_name_means_its_new_project_even_if_no_copy_in_reach_shows_the_recovery` in `cli/tests/cluster/lost_names.rs`, and `a_lost_project_in_an_earlier_memory_hides_no_later_project` in `projects.rs`.
The last is the earlier expected failure, unchanged but for its name.

Planted: `ring-alone-confirms-a-name`, `plain-read-asks-no-copy-of-the-catalog`, `old-copy-hides-a-recovery`, `copy-stamped-ahead-hides-a-recovery`, `floor-hides-a-lost-name`, `lost-removal-hides-a-project`, `lost-record-hides-a-later-one`, `handover-rolls-a-record-back`, `earlier-memory-is-rolled-back`, `recovery-brings-back-retired-keys`, `recovery-brings-back-a-removed-server` and `recovery-brings-back-a-retired-epoch`.

## The reads of a copy, attacked

**Broken, and mended.** A header that was certified while the clocks were far ahead counted as recent until its stamp had passed, so one server that kept it hid the recovery. A copy that is stamped a leap ahead now counts as old, as in any plain read.
The test is `a_copy_of_the_catalog_that_is_stamped_ahead_hides_no_recovery`. A dropped floor still failed all other lookups, which is [K60h](K60h.md).
Since that fix ends such a floor, `a_copy_of_the_catalog_below_the_clients_floor_ends_a_name` now shows why the lookup after a recovery has none.

**Held.** Eight real servers on loopback, on a busy machine, with a project whose ring tolerates two faults. Each gateway had eight callers for 6 s at a time. No request failed.

| | gateway, `--max-stale 1h` | gateway, `--max-stale 3s` | gateway, fresh | `keel cat --max-stale 1h` | `keel cat --max-stale 3s` |
|---|---|---|---|---|---|
| all well | 0 of 1627 took over 0.4 s | 0 of 1801 | 0 of 1349 | median 55 ms | median 42 ms |
| two of the catalog's members paused | 0 of 1377 | 8 of 1610 | 8 of 1133 | 44 ms | 551 ms |
| all other servers paused | 0 of 2084 | not run | not run | 29 ms | not run |

Eight slow requests are one for each caller, as the cost above says of a gateway's first. In each of a gateway's runs, the servers answered fewer than ten reads more than it was asked for.

By reading, a liar cannot end a name with an old copy, since rule W17 orders the records, nor hold a command up for more than the 0.5 s.
The argument under "What is left" holds for clients. A creation could instead wait until every ring has heard of the recovery, but a ring without a quorum would then stop creations in all others, against P37.
