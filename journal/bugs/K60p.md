# K60p: a listing by a project's id left out a ring that denied the user

**State:** fixed

## How it showed

In an attack on the fix of [K60e](K60e.md), with real processes. A member ran `keel sync --delete keel://data~ID mine` on a split project while its owner unshared her.
In 11 rounds of 12 it deleted her copies of the first ring's files, and exited with 0. The project still had them. That breaks P22, P63 and P64.
A recovery that drops a change of rights in one ring makes the difference last.

## Cause

A listing by id passed over each ring that denied the user, since a ring that has erased the project does. So does a ring that only lacks her right, and the proof of the denial is the same.

## Fix

A ring refuses an update in those two cases for different reasons. So after a denial the lister sends that ring a request which changes no file, and passes over it only on the certified refusal `NoProject` (`skip_ring` in `client/src/handle/lister.rs`).
Otherwise the listing is denied, as one by name is. A ring erases only a project with no live files, so nothing is left out.

The first case was run again, and no round of 12 deleted anything: each sync changed nothing, or exited with 6.

## Cost

One update for each ring that denies a listing by id, so that ring needs its quorum. No format changes.

## Tests

`a_listing_by_id_passes_over_no_ring_that_still_has_files` in `cli/tests/cluster/lost_names.rs`. Planted: `listing-takes-a-denial-for-an-erasure`.

## What held in that attack

`sync --delete --force` and `mv` refused all 24 pairs of spellings of one project, with another name, capitals, a sign or zeros in the id. `cp`, `rm`, `restore`, `du`, `log`, `verify` and a move within one spelling did what they said, and a private project's files were read and moved.
`project rm` by id removed no live project. A mistyped id, or the catalog's, deleted nothing. The name before the `~` is not checked against the id.

## The attack on this fix

A model that did not write it found [K60r](K60r.md). The rest held, by reading:

- `NoProject` is a certified outcome, and only a ring that holds the key admits the request. So no liar can have a ring passed over, and a stale denial under `--max-stale` ends in an error.
- If a private project's keyring is denied, the listing fails. A version that cannot be decrypted is still listed.
- Histories, deleted files, S3 and the web site pass every error of a page on. `rm -r` and `mv -r` change only versions that they were shown.
- `keeps_versions` in `left_behind.rs` takes a denial for an erasure too. But each ring checks its own freeze, and the first goes last, so no live file or keyring is erased on that word.
