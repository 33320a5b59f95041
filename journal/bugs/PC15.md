# PC15: three deletes of a watch waited for each other

**State:** fixed

## How it showed

A model found it, running the checker's `shortage` with seed 9700 on 30d0e7b7. The source was at rest and the servers answered. For the whole last minute, the uploading watch said that three changes waited, and Keel kept three files that had gone. One of them had earlier changed while it was read. That breaks P190.

## Cause

This comes from reading the code, and a unit test confirms it. The run was seen once, and no script repeats it.

Deletes wait for a file that changed while it was read, until that file's next turn. If it has gone meanwhile, each round for another delete plans its delete too, postpones that, and so puts its turn off. Two other deletes that take turns do so for good.

## Fix

Nothing waits for a name that the round plans to delete. If it was moved, its new name keeps the time of its oldest change, and is waited for in its place.

## Cost

Two lookups for each delete of a round.

## Tests

`no_delete_waits_for_a_file_that_has_gone_itself` in `sync/src/pair/watch/held.rs`. Planted: `a-delete-waits-for-a-file-that-has-gone`.
