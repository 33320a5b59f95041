# TR8a: `unshare` said that a user was out though it could not read her groups

**State:** fixed

## How it showed

A model found it by reading the commands' code. If the read after the update failed, `unshare` said "may no longer use" of someone whom a group still let in.

## Cause

The command took an error of that read for "no right".

## Fix

It fails, and says that the change is made and that a group may give a greater right. So does `share`.

## Cost

Both can now fail after their change has been made. Running them again is safe.

## Tests

`unshare_does_not_say_that_a_user_is_out_unless_it_has_read_her_groups`, in `cli/tests/cluster/preloaded.rs`, kills the servers between the update and the read. Planted: `unshare-takes-unread-groups-for-none`.
