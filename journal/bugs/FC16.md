# FC16: a colleague's key was uploaded if the catalog was slow

**State:** fixed

## How it showed

A model, trying to break the fix of [FD5](FD5.md), found it by pausing the servers for 6 s during a `cp -r`.

## Cause

The check used `identities`, which is made for showing names. After 2 s it says "unknown", and that counted as "no key".

## Fix

With [FC14](FC14.md): `is_secret` waits as any read does, and returns its error. An older copy of the catalog is not used in place of a fresh one, since it may lack the user.

## Cost

While the catalog has no quorum, a folder's upload fails for each file that holds only 64 hex digits. A `keel cp` that names the file still saves it.

## Tests

`sync::secrets::no_key_passes_for_a_hash_while_the_catalog_is_silent`. Planted: `silence-counts-as-no-key`.
