# MO1: `publish` and `sync --delete` take a marker that is later than their listing

**State:** fixed

**Found by:** a model, testing [one moment](../one-moment.md).

## Cause

Before a name is deleted in Keel, the disk is asked for it again, since a reading can miss a name. What that found was added to the listing. A job that had removed its old marker, and ended just then, had the new one saved without its output.

## Fix

If what it finds may be later than the listing's moment, the folder is listed anew.

## Tests

`local::still::tests::a_second_look_for_a_missing_name_adds_no_later_marker`.
