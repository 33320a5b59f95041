# K60r: a project that was gone was listed as empty

**State:** fixed

## How it showed

In an attack on the fix of [K60p](K60p.md), with real processes whose check of the reader's right was switched off. Every answer still had a true proof, so one such liar is enough if it is the nearest.
After `project rm`, `sync --delete` deleted every local copy and exited with 0, by the project's id and by its name with `--max-stale`. So did `sync --delete --force` from a mistyped id, while the real project had its files, and `cp -r` from that id exited with 0.
Honest servers gave the same by id, if the first ring had erased its part and the second had not yet.

## Cause

Only a server's denial told a project that is gone from one that is empty. The proof of an empty page is the same for both.

## Fix

An empty listing ends only once the ring where it began has proved that the project has members (`require_project` in `client/src/handle/lister.rs`). Otherwise it fails as after a denial. S3's listings use the same code.
A fresh listing of a folder is exempt: its project's name has just been confirmed, and the commands call an empty folder missing.

The first cases were run again, and each failed and deleted nothing.

## Cost

One more read, of the nearest copy, for an empty listing of a whole project or with `--max-stale`. `rm -r` of a project that was left behind exits with 6 if its first ring has erased it and no file is left; `project rm` still ends it. No format changes.

## Tests

`a_project_that_does_not_exist_is_not_listed_as_empty` in `client/tests/core/private_projects.rs`, and `a_removed_project_is_not_listed_as_empty` in `cli/tests/cluster/lost_names.rs`. Planted: `listing-takes-no-project-for-an-empty-one`.
