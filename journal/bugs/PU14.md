# PU14: an unexpanded `~` made a folder of that name

**State:** fixed. A model found it.

## Cause

A service's settings, or quotes, pass `~/incoming` and `$HOME/incoming` as they stand.

## Fix

Every argument that is a local path passes one check, which is put on the whole tree of commands at once, and so does `KEEL_HOME`. It refuses, and does not expand: `$DATA` cannot be expanded without guessing, and one rule is easier to state. A name such as `~$report.docx` passes if it exists.

## Test

`a_path_or_time_or_stream_that_could_mean_something_else_changes_nothing`, in `cli/tests/cluster/typed.rs`.
