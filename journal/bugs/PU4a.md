# PU4a: a copy parted a database from its log

**State:** fixed

## How it showed

`cp -r` of an open database, and again after its close, left the old log. A download had 10 rows of 210. In a sync, the quota could refuse a log after its database was saved.

## Cause

`cp` knew nothing of logs, and in a sync each part was a job of its own.

## Fix

One job, for both commands, and in Keel one publication. See [order and databases in every copy](../order-in-every-copy.md).

## Cost

Four round trips for a database of which several parts change, while later files wait. A database that is written while it waits for its turn fails, and must be sent again.

## Tests

`a_copy_takes_an_old_log_away_in_each_direction` and `a_database_is_not_replaced_if_its_log_is_refused`, in `sync::databases`.
