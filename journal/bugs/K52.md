# K52: `unshare NAME` in a private project believed the catalog

**State:** fixed

## How it showed

By reading. A lying catalog could give another member's key for the name, and the member who was meant would keep the project's key.

## Cause

The command checked only that the key had been some member's.

## Fix

It takes only a key, as `share` and the web site do. Given a name, it shows the key that the servers claim, and exits with 2.

## Cost

Scripts that removed members by name must give keys.

## Tests

`a_member_of_a_private_project_is_removed_only_by_key` in `cli/tests/cluster`. The planted bug is `private-unshare-takes-a-name`.
