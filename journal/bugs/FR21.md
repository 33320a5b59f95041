# FR21: `login` dropped the new addresses in a server's file

**State:** fixed. A model found it, trying to break the fixes of recovery.

## How it showed

Backups were restored at four new addresses. A user logged in with the `founding.keel` that `add` had written, and still dialled the old ones.

## Cause

While the catalog is down, a new address is only an introduction. A profile took a file's layout, and not its introductions.

## Fix

It takes those too, if the administrators whom it knows have signed them.

## Cost

None.

## Tests

`a_login_takes_the_addresses_that_were_changed_while_the_catalog_was_down`, in `cli/tests/cluster/lost_layout.rs`. Planted: `login-drops-introductions`.
