# K17: false conflicts and a lost `chmod` in `sync`, and certificates of joined files

**State:** narrowed

## How it showed

A first sync gave a file the source's permissions, although the destination's were newer. A file that a killed sync had copied is a conflict once it is edited.
`certificate check --local` says that it cannot show a file that was joined from S3 parts to be the local one.

## Cause

With no record, equal bytes were enough to copy attributes. The record is written a moment after a copy. A certificate holds the root of a file's chunks, and not where they were cut.

## Fix

A first sync now reports a conflict if a file's permissions differ and the destination changed last. `sync` compares a joined file by its indexes, so that is no conflict while its version is kept.

The certified version has its parts' sizes in a label, so `certificate check --local` now cuts the local file at those too. A false label can only make the check fail, since the root still covers every byte.
For a private file it reads the label from the opened version, and cuts and encrypts each part on its own, as the gateway did.

That left files whose parts were copied from ranges, had over 16 runs of sizes or were encrypted under different keys, and those that a mount had changed. So a certificate now lists the runs of its file's chunks, unless it is a plain file that is cut as usual.
Four bytes of a private chunk's hash tell which key to try. The labels serve only certificates of earlier formats. An export fetches the file's indexes, and a private file's certificate grows by 24 characters for each chunk.

A sync now notes each request before it sends it, as a watch already did, and so knows its own saves after a kill. The notes are synced, once for all the jobs that are ready, so they outlast a power cut.
A download notes each version before it fetches it. If the local file then has a noted version's bytes, it counts as recorded.

**Open:** if the user edits a file that a killed download wrote in its last second, the next upload reports a conflict. P64 allows that: "A killed sync at worst causes a conflict." No fix is possible, since a rename and a note are two steps, and an editor that
replaces the file leaves no trace of which version it read. Recording each copy before it is made would be worse. Let a download be recorded, and killed before its rename.
The user edits the old local file, and the next upload takes that for an edit of the new version, which it replaces.

## Cost

A first sync between copies that were made under different umasks may need `--force`. A check of a joined private file that does not match reads it twice as often.

## Tests

`sync::a_first_sync_does_not_undo_a_newer_change_of_permissions` in `cli/tests/cluster`. Planted: `first-sync-undoes-a-chmod`.
`s3::the_certificate_of_a_file_that_was_joined_from_parts_matches_its_bytes`. Planted: `certificate-ignores-where-parts-end`.
`s3::the_certificate_of_a_private_file_that_was_joined_from_parts_matches_its_bytes`.
`folders::documents::a_certificate_matches_a_file_however_it_was_cut_and_under_whichever_keys`. Planted: `certificate-lists-no-chunks` and `private-certificate-tries-one-key`.
`sync::an_upload_that_is_killed_meets_no_conflict_with_its_own_saves` and `a_download_that_is_killed_meets_no_conflict_with_what_it_wrote`. Planted: `a-killed-download-forgets-what-it-wrote`.
`sync::a_sync_that_was_killed_before_it_recorded_a_copy_meets_no_conflict_later` is expected to fail. It leaves a copy with no record, and then edits it.
