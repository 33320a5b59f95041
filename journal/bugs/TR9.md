# TR9: a running watch deleted files in a project that had been restored under another name

**State:** fixed

## How it showed

A model found it, testing names and restorations. `sync --watch --delete` of `survey` outlived `project restore survey --as archive`, and then deleted a file in `archive`. A mount and a Python `Project` did the same.

## Cause

These resolve the name once. Only staged bytes had it confirmed again.

## Fix

Every read of files and every update now needs a recent confirmation: see [TR6](TR6.md). A library's `Project` keeps the name that it was opened by, even if the same program opens the new one.

The check is the client's, and rests on the 10 s that `restore --as` waits. Two cases are left. An update that was sent before the removal, and is held up until after the restoration, still applies to the project that it was meant for. And an owner with a client of her own can skip the wait, which gives her up to 4 s.
A ring could refuse both if each request named its record. That changes the signed bytes of every request, and has not been done.

## Cost

See TR6.

## Tests

`an_open_project_is_neither_read_nor_changed_under_a_name_that_it_has_lost` in `cli/tests/cluster/names.rs`. Planted: `w18-answer-counts-under-a-lost-name` and `w18-update-goes-out-under-a-lost-name`.
