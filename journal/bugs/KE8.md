# KE8: `sync --delete` deleted a file's old name although the new one could not be copied

**State:** fixed

## How it showed

A folder was renamed to a name that is not UTF-8. `sync --delete` exited with 1, and Keel had its files under neither name.

## Cause

The errors of the plan were reported after the work, so the check before the deletes never saw them.

## Fix

The plan itself drops every removal if a file cannot be read, stored or compared, so `--dry-run` says the same. That includes a file that is in a folder's way.
A socket, a pipe or a device holds no bytes, and stops nothing.

## Cost

One unreadable file holds back all deletes until it is mended or excluded.

## Tests

`sync::nothing_is_deleted_if_a_file_cannot_be_copied` in `cli/tests/cluster`. Planted: `sync-deletes-though-a-copy-cannot-be-made`.

## Attacked

A file in a folder's way was still removed before copies that then failed. In Keel it is now deleted last, since Keel can hold both. On a disk it goes only once all other copies
have worked, and the files that take its place have been read from Keel, so those are fetched twice. The test is `sync::a_file_makes_way_for_a_folder_only_if_every_copy_can_be_made`. Planted: `sync-makes-way-in-keel-first`.
