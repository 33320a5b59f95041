# CL11: a failed transaction saved what `pipe` wrote

**State:** fixed

## How it showed

A model found it, testing the Python package.

## Cause

Only `open` looked for a transaction.

## Fix

`pipe` and `put` upload their bytes, and leave the commit to the transaction. As on other stores, `copy`, `mv` and `rm` act at once.

## Cost

A transaction does not read what `pipe` wrote in it, and saves its files one at a time: 1,500 took 24 s, against 0.8, on a loaded machine.

## Tests

`test_a_transaction_holds_back_every_kind_of_write`, in `python/tests/test_several_updates.py`.
