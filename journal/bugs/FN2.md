# FN2: most certificates that an earlier release exported after a save no longer prove their address

**State:** fixed

## How it showed

A model found it, testing the fix of [TR4](TR4.md). 14 of 16 certificates that the last release exported straight after a save were shown under `NAME~ID`.

## Cause

Rule W22 wanted the catalog's header to be no older than the version. Earlier exports did not wait, and an idle catalog's header is up to a second old.

## Fix

A header of ruleset 0 or 1 proves the name for 3 s more, in Keel and in `spec/`. A ring's stamp may be off by that much anyway.

## Cost

A version that was saved within 3 s of such a header counts under the name, even if the project lost it in between. An earlier certificate whose catalog lagged by more still shows `NAME~ID`.

## Tests

`proof/lib/files::save_proof::tests::w22_only_a_header_of_earlier_rules_proves_a_name_for_three_more_seconds`. Planted: `w22-earlier-exports-lose-their-names`.
