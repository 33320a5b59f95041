# PU14: an unexpanded `~` made a folder of that name

**State:** fixed. A model found it.

## Cause

A service's settings, or quotes, pass `~/incoming` and `$HOME/incoming` as they stand.

## Fix

Every argument that is a local path passes one check, which is put on the whole tree of commands at once, and so does `KEEL_HOME`. It refuses, and does not expand: `$DATA` cannot be expanded without guessing, and one rule is easier to state. A name such as `~$report.docx` passes if it exists.

## Test

`a_path_or_time_or_stream_that_could_mean_something_else_changes_nothing`, in `cli/tests/cluster/typed.rs`.

## Python

A later tester found that `fs.get` made a folder named `$HOME`, and `get_file` one named `~`. Both now expand `~`, as fsspec's users expect, and refuse the rest by the same rule.
The test is `test_no_download_makes_a_folder_that_a_shell_was_meant_to_expand`.
