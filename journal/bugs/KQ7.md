# KQ7: `--site` refused a site that was added later

**State:** fixed

## How it showed

`keel --site e cat` said that no site has that name, after `keel admin add` had added it.

## Cause

The name was looked up only in the profile's founding file.

## Fix

A name that the file lacks is looked up in what the profile remembers, and then in the catalog.

## Cost

A mistyped site costs a read of the catalog.

## Tests

`operations::a_user_can_work_from_a_site_that_joined_after_the_login` in `cli/tests/cluster`. Planted: `site-is-sought-only-in-the-founding-file`.
