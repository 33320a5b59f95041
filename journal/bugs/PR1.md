# PR1: after a shared folder was renamed or deleted, its link and its guests read whatever next took its name

**State:** fixed in part. What is left is [PR1a](PR1a.md).

## How it showed

A model found it, with the command and the site. An owner shared `paper/`, renamed it, and later moved another folder to `paper/`. The link and the guest read that folder, and nobody had been told.

## Cause

A grant holds only a path, and nothing that changed names looked at grants.

## Fix

A plan ends the rights to read a name before it gives that name up, with consent. A mount and Python cannot ask, so they refuse. [The entry](../rights-and-names.md) has the options.

A right still stays if S3, a sync, a publication, a restore or a guest empties its folder, or if a mount or Python removes a linked file. A later move to that name then asks or is refused, but a save there does not.

## Cost

A read of the project's grants, from the nearest server, for each move, removal and `rmdir`. A writer who is no owner can no longer rename or delete what is shared.

## Tests

`crates/cli/tests/cluster/shared_names.rs`, `a_mount_neither_gives_up_nor_takes_a_shared_folders_name`, `test_a_shared_folders_name_is_neither_given_up_nor_taken` and `test_a_right_never_passes_with_a_name_unasked`.
