# K17: false conflicts and a lost `chmod` in `sync`, and certificates of joined files

**State:** narrowed

## How it showed

A first sync gave a file the source's permissions, although the destination's were newer. A file that a killed sync had copied is a conflict once it is edited.
`certificate check --local` says that it cannot show a file that was joined from S3 parts to be the local one.

## Cause

With no record, equal bytes were enough to copy attributes. The record is written a moment after a copy. A certificate holds the root of a file's chunks, and not where they were cut.

## Fix

A first sync now reports a conflict if a file's permissions differ and the destination changed last. `sync` compares a joined file by its indexes, so that is no conflict while its version is kept.

**Open:** the other two. Neither loses anything. The first needs each copy to be recorded before it is made, and the second needs the indexes in the certificate.

## Cost

A first sync between copies that were made under different umasks may need `--force`.

## Tests

`sync::a_first_sync_does_not_undo_a_newer_change_of_permissions` in `cli/tests/cluster`. Planted: `first-sync-undoes-a-chmod`.
`sync::a_sync_that_was_killed_before_it_recorded_a_copy_meets_no_conflict_later` and `s3::the_certificate_of_a_file_that_was_joined_from_parts_matches_its_bytes` are expected to fail.
