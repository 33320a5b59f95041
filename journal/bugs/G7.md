# G7: one user took every place for clients

**State:** fixed

## How it showed

A user held 1,148 idle connections to a secondary, and 100 of 100 new clients were refused.

## Cause

A connection was displaced only if its holder had a third of a sample. One key counted under a sponsor for each founder, so no holder had that, and a full table refused everyone.

## Fix

A key has one account ([G6](G6.md)). A full table refuses nobody: the largest sponsor in the sample loses a connection, whatever its share, and it is the oldest of that sponsor's largest user.
In the first script, 0 of 100 are now refused. A revoked user's connections are not closed, since they keep nobody out.
They count as a stranger's: see [G7a](G7a.md).

## Cost

With more honest clients than places, each new one displaces another, which must dial again. Before, the new one was refused and went elsewhere. Not measured.

## Tests

`a_full_table_makes_room_at_the_cost_of_its_largest_holders` in `net/src/accept/clients.rs`. The planted bug is `connections-refused-by-a-full-table`.

## The first script, run again

It gave no verdict at 71885cc6, since it greets servers with version 1 of the messages, and they speak version 3. With that changed the bug does not show: the user held 760 connections, and 0 of 100 new clients were refused.
