# OP6: `split --at` cut at a removed project of that name

**State:** fixed

## How it showed

A model found it, testing the operator's tools. After a project was removed and made anew, `keel admin split --at p/m` succeeded, and left the project in one ring.

## Cause

`Client::project` returned the profile's cached record unchecked. Two of its three callers among the commands looked the name up first.

## Fix

`Client::project` always reads the catalog fresh, and those two lookups are gone.

## Cost

`split --at` needs the catalog's quorum to find the name.

## Tests

`the_administrators_split_the_project_that_has_the_name_now` in `cli/tests/cluster/names.rs`. Planted: `administrators-take-a-cached-name`.
