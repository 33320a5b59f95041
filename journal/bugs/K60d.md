# K60d: a record that a recovery of the catalog dropped hides the later ones from a profile that saw it

**State:** narrowed

## How it showed

While [F9c](F9c.md) was attacked, with real processes. A profile looked up a name whose project had been removed. Three of the catalog's four members were then lost, and its recovery dropped both the claim and the removal.
Someone made a project of that name, saved a file and shared it. The first profile was told that there is no such project, with no word of a loss, and could not create one either.

## Cause

A profile keeps the catalog's record with the highest number, and such a recovery uses numbers again: see [K60](K60.md). Names are looked up anonymously, so no floor shows the loss.

## Fix

A fresh lookup of a name forgets a removal that was known before it began, if its answer shows that the catalog lacks that removal (`client/src/handle/catalog.rs`).

## Cost

The profile's file keeps the lost removal, so each command looks that name up again, and needs the catalog's quorum for it.

## Tests

`a_removal_that_the_catalog_lost_hides_no_later_project` in `cli/tests/cluster/projects.rs`. It renumbers what the profile remembers, and runs no recovery. Planted: `lost-removal-hides-a-project`.

## Still open

A dropped record that is not a removal still hides later ones with no higher number, and so does a dropped removal in a listing that is not fresh. `a_project_that_the_catalog_lost_hides_no_later_project` is expected to fail, and shows the first.
Forgetting such a record in one command would not last, since the profile's file is merged by number too. Each record would have to be kept with the catalog's epoch, which changes that file's format, and was not tried.
