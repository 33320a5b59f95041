# PC5: `mv` raised `Denied` after it had replaced the destination

**State:** fixed

## How it showed

A model found it, checking the promises. `rm` and `pipe` of several files did the like.

## Cause

A call of several updates passed on the error of one, which means that nothing was changed.

## Fix

`as_one_call` records each update of `pipe`, `put`, `copy`, `mv`, `rm` and a transaction's end. After one has applied, such an error becomes `Incomplete`, which names the changed paths. An unknown outcome goes before any other error.

## Cost

A program that catches `Conflict` or `NotFound` around such a call must catch `Incomplete` too.

## Tests

`test_an_error_that_means_no_change_never_follows_one` and `test_a_move_that_has_only_copied_says_so`, in `python/tests/test_several_updates.py`.
