# CM16: after a private project's key changed, `sync` reported a conflict that was none

**State:** fixed

## How it showed

A model, testing the commands, found it. A colleague saved the same bytes again after an `unshare`, and the next edit was refused.

## Cause

The same bytes have another root under the new key, and only roots were compared.

## Fix

If the roots differ in a private project, the recorded version is compared with the latest. If it has expired, the file still counts as changed.

## Cost

Both versions are fetched, if they have one size.

## Tests

`sync::likeness::the_same_bytes_under_a_new_key_are_no_conflict`. Planted: `a-new-key-makes-a-conflict`.
