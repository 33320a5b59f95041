# H20h: a split project that is over its limit can fill again what one ring frees

**State:** open

## How it showed

By reading, and then in a test of the rules. Two rings held 45 and 15 bytes, and were given a quota of 40. The second deleted its file and then saved 10 bytes, though the first still held 45.

## Cause

A limit that is already exceeded is divided in proportion, and a ring judges a save by its own share alone. The project never gets larger than the rings counted when the limit was set.
But the halves of a split count each other's files until they have shed them, so just after a split that count can be twice the truth.

## Fix

None. Each ring could be given what it holds less the whole excess, which is always safe. But the shares would then add up to less than the limit, and a project that had tidied up
would be refused saves that fit, which is [M5](M5.md) again, on a commoner path. A sound fix would mark such shares in the ledger, and let a ring with a marked share grow only under a hold (rule W12).
Neither was tried. Rule W14 mends the shares if the room appears before the command ends.

## Cost

None. Nothing is lost, and setting the limit again takes the room away.

## Tests

`a_project_that_is_over_its_quota_cannot_fill_again_what_one_ring_has_freed` in `execution/tests/execution/room.rs`, which is expected to fail.
