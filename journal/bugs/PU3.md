# PU3: a watch delivered an instrument's "done" file before its data

**State:** fixed

## How it showed

A model tried another store's bug report with two watches. `done` arrived while `out` was absent, or half as long.

## Cause

A round's files went side by side, in both directions. A file that had been saved while open also rested after its close, while a later one went at once.

## Fix

[A watch that keeps the order](../order-in-a-watch.md).

## Cost

A small file waits for an earlier large one. A file that is closed again and again gets a version in each round that another file causes. Files that alternate between two rings go one at a time.

## Tests

`sync::order`. Planted: `a-watch-keeps-no-order` and `a-sign-overtakes-a-refused-file`.
