# CM1: `verify --local` vouched for a folder that held last copies

**State:** fixed

## How it showed

A model, testing the commands, found it. A forced sync moved the only copy of an edit to `.keel-kept-UID`. `verify -r --local` then said "byte for byte", and exited with 0.

## Cause

`verify` used the listing that a copy uses, which passes over kept files, and over those that a killed sync had moved aside.

## Fix

A listing now has a purpose. `Listing::of_all_local` lists those files like any other, so the usual comparison finds that Keel lacks them, and `--exclude` works on them. `verify` and `diff` use it.
A kept folder with no file in it counts for nothing. Drafts are still passed over, since their bytes came from Keel.

## Cost

A script that verifies a folder with kept files now gets exit code 7, until it removes or excludes them. `a_local_file_is_kept_unless_keel_proves_that_it_has_its_bytes` relied on the bug, and now excludes them.

## Tests

`sync::last_copy::verify_vouches_for_no_folder_that_has_a_last_copy`. Planted: `verify-passes-over-kept-files`.
