# TR2a: `project restore` accepted a private project's new name on the catalog's word

**State:** fixed

## How it showed

A model noted it as a lead, testing trust between users. A profile that had never used a live, renamed private project ran `project restore NAME`, and could then save under that name with no fingerprint. Nobody has run it against a lying catalog.

## Cause

The command finishes a restoration that was cut short, and pins the name if the user made the record. Only the catalog says who made it. So one that lies could lead any name that she restores to another of her private projects, with its members.

## Fix

The name is pinned only if she asked for the project by its first name, which its id vouches for, or by one that she has pinned to it. Otherwise she is told to run `project accept`.

## Cost

An owner who restores a project by a later name that her profile does not know must accept it afterwards.

## Tests

`a_restoration_accepts_no_later_name_of_a_private_project_on_the_catalogs_word` in `cli/tests/cluster/closed.rs`. Planted: `restoration-pins-a-name-on-the-catalogs-word`.
