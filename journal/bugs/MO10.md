# MO10: `publish` keeps an old run's marker beside a later run's unfinished output

**State:** fixed

**Found by:** a model, testing [one moment](../one-moment.md).

## Cause

A name that was born after the cut was left alone on both sides, so Keel kept its older version.

## Fix

Such a name counts as absent, so `publish` and `sync --delete` delete it in Keel. [The sweep](MO2.md) also drops a name that went between the reading and its cut.

A sync by the shortcut then still left for the next sync a removal that only its last survey had found. That was [TL6](TL6.md).

## Tests

`local::still::tests::a_name_is_in_a_moment_only_if_the_folder_had_it_then`.
