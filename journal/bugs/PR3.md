# PR3: a link's holder cannot `sync` again once a file has changed

**State:** open

## How it showed

A model found it. A profile from `keel link open` synced the link's folder, and the owner replaced one file. Every later sync exited with 6, also with `--force` or `--discard`, and held back new files too. `cp -r` read all of it. It breaks P862.

## Cause

A link has no history (rule W29), so `User::history` answers `Denied`. Sync takes that for an error in `is_in_history` and `Judge::last_fetched`, and by reading in `Stored::earlier` and `Judge::goes_on_from`.

## Fix

None has been tried. A question that only saves work, or proves a spare copy, should treat `Denied` as unknown.

## Tests

`audit/bugs/PR3.sh`, which is expected to fail.
