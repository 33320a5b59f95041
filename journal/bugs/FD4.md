# FD4: `sync --delete` and `publish` deleted a saved key that was renamed

**State:** fixed

## How it showed

A model, trying to break the fix of [FC9](FC9.md), found it. The new name was left out as a secret, and the old one was deleted.

## Cause

A moved key was known by the last part of its name, and a moved profile not at all.

## Fix

A listing keeps the file of each key that it leaves out. A file in Keel with those bytes is not deleted, and then nothing else is. Each round of a watch lists the keys that it knows of.

## Cost

A key is read when a file of its size is to be deleted.

## Tests

`sync::secrets::a_saved_key_is_not_deleted_when_it_or_its_profile_is_renamed`. Planted: `a-renamed-key-is-deleted`.
