# CL11: a failed transaction saves what `pipe` wrote

**State:** not fixed, and now one of the manual's limits: `pipe` returns only with a certificate. What follows was written under the rule that [closing saves](../closing-saves.md) has replaced.

## How it showed

A model found it, testing the Python package.

## Cause

Only `open` looks for a transaction.

## What was tried

`pipe` and `put` uploaded their bytes, and left the commit to the transaction. That was worse than the bug, and was undone:

- Reads, `rm` and `copy` did not see the held bytes, so a transaction that succeeded lost its own writes ([FP14](FP14.md)).
- A failed transaction dropped what other threads had piped ([FP13](FP13.md)).
- 1,500 files took 24 s, against 0.8, on a loaded machine.

A fix needs every read, listing and update to see the held files, and a way to tell whose transaction a thread is in.

## Tests

`test_a_transaction_holds_back_every_kind_of_write`, in `python/tests/test_several_updates.py`, is expected to fail.
