# PR6: `keel serve` took settings that cannot work

**State:** fixed

## How it showed

A model wrote `memory_bytes = 8192`, and five other settings that `admin init` refuses, into `server.toml`. The server ran, and said nothing.

## Cause

Only the reader of the cluster's file checked them.

## Fix

`serve` and `doctor` make the same check, and `server.toml` is decoded as the cluster's file is. The site's `site.toml` still has a reader of its own.

## Cost

A server that has run with such a setting does not start until it is corrected.

## Tests

`a_server_refuses_to_start_with_a_setting_that_cannot_work` in `cli/tests/cluster/cluster_file.rs`.
