# MT4: with `--fresh`, a mount missed a saved file and showed a removed folder

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

After a colleague's `mv d e; ln -s e d`, opening `d/f` failed. `stat` found a folder that she had removed.

## Cause

A lookup of a known folder made no round, and the kernel kept it for 900 ms.

## Fix

Every lookup makes a round. The kernel does not say whether a name is the last of its path, nor which lookups belong to one call, so none can be spared.

## Cost

With `--fresh`, a path costs a round trip for each of its parts, and not one in all.

## Tests

`a_fresh_mount_finds_no_folder_that_was_removed` in `mount/src/tests/states.rs`.
