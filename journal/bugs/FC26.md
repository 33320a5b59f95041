# FC26: downloads failed with a read-only profile

**State:** fixed

## How it showed

A model found it, trying to break the fix of [CM8](CM8.md).

## Cause

That fix tested the profile's disk by the command's name.

## Fix

It does so only for the forms that can send an update.

## Cost

None.

## Tests

`a_download_needs_a_writable_profile_no_more_than_cat_does`.
