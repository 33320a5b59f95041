# OP23: saves were set aside without their labels, and private ones could not be opened

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

Returning servers set aside each content's bytes and nothing else. Modes, times, links and users' labels were gone. A private file was one run of cipher text, without its envelope.

## Cause

The copy never wrote a version's metadata, and joined chunks that are each sealed by themselves.

## Fix

`labels.tsv` has every label. A private content is kept as its chunks, beside a `.private` file with the whole version. `keel project decrypt` opens that with the keys of a member, and checks each chunk and the envelope.

## Cost

A private content takes a file and a sync for each chunk.

## What is left

Decrypting needs the project's key. If the recovery also dropped the key under which the file was saved, that is untested.

## Tests

`the_author_decrypts_a_private_file_that_was_set_aside_with_its_labels` in `cli/tests/cluster/set_aside.rs`, and `a_restore_keeps_the_backups_version_with_its_labels_and_what_only_a_cache_has` in `cli/tests/cluster/lost_layout.rs`. Planted bugs: `f6-labels-are-not-set-aside`, `f6-private-chunks-are-joined`.
