# FC25: a killed `restore --at` could not be completed, if the private project's key had changed

**State:** fixed

## How it showed

A model, trying to break the fix of [CM17](CM17.md), found it. With `--keep-versions`, the second run called a restored file unknown, and deleted nothing.

## Cause

The profile's note had the old version's root. The restore encrypts the bytes under the new key, which gives another.

## Fix

If the copy has another root, that is noted too, before it is saved.

## Cost

One more synced line in the profile for each such file, and a nearby read.

## Tests

`folders::copies::a_restore_knows_what_it_has_brought_back_under_a_new_key`. Planted: `a-restore-notes-only-the-old-root`.
