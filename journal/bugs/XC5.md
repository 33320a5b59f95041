# XC5: a stranger's silent connections made a primary exit, if its limit was 1,024 open files

**State:** fixed

## How it showed

A model, testing bad input, opened 1,100 connections and sent nothing. The next save found no descriptor for its pack.

## Cause

Only clients were limited by the process's limit. Handshakes had 2,048 places, the monitor 128, and the store kept up to 512 files open.

## Fix

Each of those six pools takes at most a sixteenth of the limit. Clients get what they leave of three quarters.

## What else was considered

**Refusing to start below a limit.** Servers that run today would not start after an upgrade.

## Cost

With a limit of 1,024 there is room for 384 clients, where it was 768. Keel's own unit sets a limit at which nothing changes. Other servers' connections are still not limited.

## Tests

The cluster's `silent_connections_leave_a_server_with_few_descriptors_enough_for_its_disk`.
