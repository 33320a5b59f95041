# ND9: a sync replaced a database beside an old log that was excluded

**State:** fixed

**Found by:** a model, testing the rules on order and on databases.

## How it showed

After one sync of an open database, the user excluded its logs. A later download had 10 rows of 210.

## Cause

Excluded names had left the listing before logs were looked for.

## Fix

An excluded log at the destination is a part that the plan lacks, by [ND1](ND1.md)'s rule. The database is a conflict, whose message names the log.

## Cost

The user removes that log once. Even `--force` deletes nothing that is excluded.

## Tests

`sync::databases::no_database_is_replaced_beside_an_excluded_log`.
