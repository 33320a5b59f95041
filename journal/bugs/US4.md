# US4: a watch went on asking for `keel project accept` after that had been run

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

No save came in 80 s, while `keel cp` worked in the same profile.

## Cause

The profile was read once, when the pair was opened.

## Fix

Each round reads it first.

## Cost

Two small files are read for each round.

## Tests

`a_watch_goes_on_once_its_project_is_accepted`, in `cli/tests/cluster/sync/watching.rs`.
