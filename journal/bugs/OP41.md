# OP41: the `drain` that `recover` advised could never succeed

**State:** fixed

## How it showed

A model found it, testing the operator's tools. Every member had been replaced and removed since the backups. After the restore, the new servers refused the old ones, and copied nothing.

## Cause

A directory never forgot a removal, as in [OP34](OP34.md). And a founder that was refused showed no layout (rule R5).

## Fix

That of OP34. Once the catalog has had a lossy recovery, a founder shows the layout too, and a primary looks at what a removed server shows it.

## Cost

As in OP34.

## Tests

`servers_that_knew_of_the_removals_take_their_seats_back_from_the_removed` in `cli/tests/cluster/lost_layout.rs`. Planted: `r5-a-founder-never-shows-the-layout`.

## What else was weighed

The first attempt only added a step to the advice, which was to copy a member's `founding.keel` to each new server.
