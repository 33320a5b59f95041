# VF1: restoring a database deleted the log of that very time

**State:** fixed

## How it showed

A model found it, trying to break the fix of [UP10](UP10.md). It restored a log, and then its database to the same time. The commits of that time were gone.

## Cause

That fix deleted every live log. It asked only what is there now, and not what the database had then.

## Fix

One rule, in `plan/logs.rs`: a restored database gets the logs that it had then. That is at the time that the user names, or when the version was saved, or just before its delete.

## Cost

A read for each name that a log could have. If the log of that time has expired, the database comes back without one.

## Tests

`a_restored_database_gets_the_logs_of_its_own_time`, in `cli/tests/cluster/plans.rs`.
