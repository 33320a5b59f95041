# BG1: a long listing always fails beside a job that syncs two files

**State:** open

## How it showed

A model found it. A project had `--keep-versions 10` and a million files, and a job synced two of them about three times a second. Every `ls -r`, `du` and `sync` of the folder exited with 5: "files kept being moved during the listing". With two `keel cp` in the job, all succeeded. It breaks P31 and P705.

## Cause

`Listing::page` in `proof/src/state/lookup.rs` answers `Torn` if any file's version of the listing's moment has been dropped, and `has_moved_since` holds. That is one time for the whole project, and every bundle sets it. All that uses `Lister` is affected.

## Fix

None has been tried. The limit on number could spare versions that were replaced lately. Or a listing could tear only on a version that a move or a bundle replaced.

## Tests

`audit/bugs/BG1.sh`, which is expected to fail.
