# PR3: a link's holder could not `sync` again once a file had changed

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

A profile from `keel link open` synced the link's folder, and the owner replaced one file. Every later sync exited with 6, also with `--force` or `--discard`, and held back new files too.

## Cause

A link has no history (rule W29), so `User::history` answers `Denied`. Sync took that for an error.

## Fix

To her every old version has expired, which sync already allows for. One function asks for the history of a source.

## Cost

Each file that her sync replaces or deletes goes to the kept folder.

## Tests

`a_links_holder_syncs_again_after_a_change_and_a_delete`, in `cli/tests/cluster/sync/passes.rs`.
