# PR10: `keel share` of one file reported success, and shared nothing

**State:** fixed

## How it showed

A model found it. The grant was for a folder of the file's name. A mistyped folder succeeded too.

## Cause

Only `keel link create` looked the path up, and it did so in the command.

## Fix

The library does, for every grant and link. A file in the folder's place is refused. A right to read needs a folder that exists.

## Cost

A fresh read or two. A script that shares a folder for reading before it saves there must change its order.

## Tests

`a_share_that_would_give_nothing_fails`, in `crates/cli/tests/cluster/shared_names.rs`.
