# UF7: a rename did not wait for another mount's claim, so two sites won one name

**State:** fixed. A model found it, and 0.3.0 has it too.

## How it showed

One site made `d/lock` with `O_EXCL` in a new folder. Another renamed a file from outside to `d/lock` with `RENAME_NOREPLACE`. Both succeeded, and the first's file became a conflict's copy.

## Cause

The ring looks for leases only at a move's sources and at its `Unleased` guards. A file's rename had no such guard for its new name. It is what [LM5](LM5.md)'s fix missed.

## Fix

A rename to a name that Keel lacks has the guard, in each of its three ways. That needs no level.
A rename onto a saved file has none. No claim decides that name, and the guard would keep an editor from saving a file that another site has locked.

## Cost

A rename to a free name that another mount has locked waits 5 s, and fails with `EBUSY`, as an exclusive create does.

## Tests

`a_rename_does_not_take_a_name_that_was_made_under_a_claim`.
