# MO9: a folder that a job renames is copied under both names

**State:** fixed

**Found by:** a model, testing [one moment](../one-moment.md).

## Cause

A folder that had come after the cut was taken as it was, if anything had been made in it since. Its old name was put back too.

## Fix

[The sweep](MO2.md) gives just the names of the cut. Any other is left out, whatever its times.

## Tests

`local::still::tests::a_name_is_in_a_moment_only_if_the_folder_had_it_then`.
