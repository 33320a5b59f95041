# FD5: a copy of `user.key` under another name was uploaded

**State:** fixed

## How it showed

A model, trying to break the fix of [FC10](FC10.md), found it, with `user.key.bak`.

## Cause

A bare key looks like any hash, so it was known only by its name.

## Fix

Such text is taken as a seed, and its public key is compared with the user's own, the administrators', the servers' and the enrolled users'. To refuse every bare hash would stop folders with checksums. A key of another cluster is still known only by its name. The lookup caused [FC14](FC14.md), and left [FC16](FC16.md).

## Cost

A lookup in the catalog for each uploaded file that holds only a hash.

## Tests

`sync::secrets::a_bare_key_is_not_uploaded_under_another_name_and_a_hash_is`. Planted: `a-colleagues-bare-key-is-uploaded`.
