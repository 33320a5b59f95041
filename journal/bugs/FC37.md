# FC37: a sync did not narrow a colleague's folder, and the next upload opened it again in Keel

**State:** fixed

## How it showed

A model found it, trying to break [CL66](CL66.md)'s fix. It is that bug, for folders. A disk that keeps no permissions had it for files too: an edit there turned Keel's 600 into 777.

## Cause

`EPERM` is ignored, and the record notes the difference as agreed. Any later change to the name then sent all of its local attributes.

## Fix

A local mode that is as the record has it stands for the mode that Keel had then, and so does a time while the bytes are the same (`Judge::attributes_to_send`). The record already had both sides' attributes, so its format is unchanged.

CL66's cure was not used. It would fail every download into a lab's shared tree in which a colleague's folder has other permissions than Keel's, which is ordinary use.

## Cost

The colleague's local folder stays as wide as it is, and only `verify --local` and `diff` say so. `--force` does not send such a mode either; `publish` and `cp -r` do.

## Tests

`folders::mounts::a_sync_sends_no_permissions_that_the_last_download_could_not_set` and `an_edit_on_a_disk_without_permissions_leaves_those_in_keel`.
