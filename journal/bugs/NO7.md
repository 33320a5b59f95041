# NO7: a version that was erased long before it was due was kept

**State:** fixed. The guess has since given way to a record of erasures ([FU3a](FU3a.md)). A model found it, trying to break rule F10.

## Cause

A member that copied a state took its own old state's time for that of the replacement. So every version was due after an absence longer than `--keep-for`.

## Fix

It takes the time of the next version, if the copied state lists that.

## Tests

`a_version_that_was_erased_before_it_was_due_is_not_kept_however_long_the_member_was_away` in `sim/tests/seats/fallbacks.rs`.
