# OP18: wiping servers in turn, as `ok-to-stop` and `/health` allowed, lost files

**State:** fixed

## How it showed

A model, testing the operator's tools, gave each server an empty disk, and waited only for those two.

## Cause

A member votes long before it has its content again, and both took that for safe.

## Fix

That of [OP7](OP7.md).

## Cost

As there.

## Tests

As there.
