# OP15: `add` wrote no files for a server with a removed one's name

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

A server was removed, and a new one added under its name. `add` succeeded and left the old server's files, with which the new one could not start.

## Cause

`add` took a folder of that name for proof that it had written the files.

## Fix

It writes them unless the folder's `founding.keel` lists the server's key, and `server.toml`, which is written last, is there.

## Cost

`add` verifies one file for each server that was added earlier.

## Tests

`a_new_server_with_a_removed_ones_name_gets_its_own_files` in `cli/tests/cluster/lost_layout.rs`.
