# FC40: below a setgid folder, `diff` listed every subfolder of a fresh download

**State:** fixed

## How it showed

A model found it, trying to break [CL65](CL65.md)'s fix, which caused it.

## Cause

Only `verify --local` allowed for a setgid bit that comes from the folder above.

## Fix

That rule moved into the comparison that both use.

## Cost

None.

## Tests

`folders::copies::a_diff_shows_a_subfolder_with_other_permissions`.
