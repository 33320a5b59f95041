# DS3: a marker was saved without its output, if that lay in a folder that could not be read

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

`job/out` had mode 0. `sync` and `cp -r` exited with 1, and had saved `job/done`.

## Cause

A folder held the others back only if a reading showed something in it. That was meant for `lost+found`. A name whose `stat` failed held nothing back either.

## Fix

Whatever cannot be examined holds the others back, but for a folder that is named `lost+found`.

## Cost

A backup of a folder with an unreadable subfolder needs `--exclude` or `--keep-going`, as one with an unreadable file did already.

## Tests

`no_marker_passes_a_folder_that_cannot_be_examined`, in `cli/tests/cluster/folders.rs`.
