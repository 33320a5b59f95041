# BG3a: a sync of under 10,000 files with long names appears in steps

**State:** open

## How it showed

It is what the fix of [BG3](BG3.md) left, as a model saw in [a second reading](../second-reading-of-level-4.md). 7,000 files with paths of 900 bytes appear in two blocks. The command now says so, but P490 has no such case. Nor has it one for an upload that takes over a day, which is cut too. The page keeps the promise as it was.

## Cause

A bundle's records may have 16 MiB, which bounds how long the whole ring waits for one block.

## Fix

None has been built. These were weighed:

| option | why not |
|---|---|
| Refuse such an upload, which is "not at all" | 0.3.0 saved it, and no option would but `--keep-going`, which keeps no order. |
| Raise the limit for bundles at level 4 | 10,000 of the longest paths need about 36 MB, and far more with labels. Every project of the ring would wait for that block. It should be timed first. |
| Do not cut after a day | The first bytes' leases end after two days, and a longer upload would never finish. The pass would have to renew them as it goes. |

## Tests

`audit/bugs/BG3a.sh`, which is expected to fail.
