# TR2: `project restore` brought back a stranger's project, and bound the name to it

**State:** fixed

## How it showed

A model found it, testing names and restorations. Una's `survey` was removed. Eve created another, made Una an owner, and removed it. Una's `project restore survey` brought back Eve's, and her later saves went there.

## Cause

The command took the last closed project that the user owned, and anyone can make her an owner. `take_back` then replaced the binding. It did so for a project that someone else had restored, too.

## Fix

`User::meant_among` says which closed projects a bare name may mean: the one that the profile has bound, and those to which the user herself gave the name. If she has never used the name and there is only one, that is a first use.
Any other needs `NAME~ID`, and the list shows its creator. So does a project that has had another name since. `project rm --erase-history` had the same mistake, and asks the same function.
`finish_restoration` replaces a binding only if the catalog's record is the user's own.

Preferring the bound project alone would have broken the documented `restore NAME --as NEW`, where the user has made the name anew.

## Cost

An owner who neither named a removed project nor still has the name bound to it must give `NAME~ID`. One more read of the catalog for each closed project.

## Tests

`being_made_an_owner_is_no_consent_to_a_restoration` in `cli/tests/cluster/names.rs`, and the seeded test there. Planted: `restore-takes-a-strangers-project` and `anothers-restoration-binds-the-name`.
