# CL47: a colleague's lock got into a citation, and `keel publish` ended it

**State:** fixed

**Found by:** a model, testing the clients.

## How it showed

While a mount held a lock, a citation of the whole project counted one file too many, for good. Publishing the unchanged folder deleted the lease, and a second mount got the lock.

## Cause

Leases are files, and only the mount left them out.

## Fix

The client knows a lease by its folder, its ending and the mount's label. Citations leave those out, as does the listing that `cp -r`, `sync`, `diff` and `publish` share.

## Cost

`keel ls`, `keel rm -r`, S3 and Python still show leases, so `rclone sync` of a whole bucket can end a lock. Hiding them there would keep a project with a killed mount's lease from ever being emptied.

## Tests

`a_lock_is_no_part_of_a_citation_or_a_download_and_no_publication_ends_it` in `cli/tests/cluster/mounted.rs`, with two planted bugs.
