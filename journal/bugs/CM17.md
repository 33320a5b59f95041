# CM17: with `--keep-versions`, a `restore --at` that was killed could never be completed

**State:** fixed

## How it showed

A model, killing commands, found it. Each further run named the restored files as unknown, and deleted nothing.

## Cause

The restore's own save pushed the version of that time out of the history.

## Fix

Before it saves, a restore notes in the profile a digest of what each file was at that time. A file whose version is gone is done if its latest has that digest. A label would serve other profiles too, but copies would carry it along, and it would make a version differ from the one that it restores.

## Cost

In such a project, 65 bytes in the profile for each restored file. The second run needs the same profile.

## Tests

`folders::copies::a_restore_goes_on_after_it_has_pushed_out_the_versions_that_it_brought_back`. Planted: `a-restore-takes-any-version-for-its-own`.
