# CO15: a secondary whose disk hung grew without bound

**State:** fixed

## How it showed

A model, testing the core, froze a secondary's disk under saves. It reached twice its `memory_bytes`.

## Cause

That of [K116-memory](K116-memory.md).

## Fix

As there. The secondary falls behind, which `/health` shows.

## Cost

As there.

## Tests

As there.
