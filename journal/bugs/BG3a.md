# BG3a: a sync of under 10,000 files with long names appears in steps

**State:** open

## How it showed

It is what the fix of [BG3](BG3.md) left, as a model saw in [a second reading](../second-reading-of-level-4.md). 7,000 files with paths of 900 bytes appear in two blocks. The command now says so, but P490 has no such case. Nor has it the manual's other new one, an upload that takes over a day.

## Cause

A bundle's records may have 16 MiB, which bounds how long the whole ring waits for one block.

## Fix

None has been tried.

## Tests

`audit/bugs/BG3a.sh`, which is expected to fail.
