# KH20h: a split project that is over its limit can fill again what one ring frees

**State:** fixed

## How it showed

By reading, and then in a test of the rules. Two rings held 45 and 15 bytes, and were given a quota of 40. The second deleted its file and then saved 10 bytes, though the first still held 45.

## Cause

A limit that is already exceeded is divided in proportion, and a ring judges a save by its own share alone. The project never gets larger than the rings counted when the limit was set.
But the halves of a split count each other's files until they have shed them, so just after a split that count can be twice the truth.

## Fix

Rule W15. A ring that gets a share with no room in it is marked as overdrawn, and refuses to grow even after it has freed bytes. A writer who is refused first brings room to every ring that is over its share,
and only then asks for a hold (rule W12), which ends the mark.

Giving each ring what it holds less the whole excess would be simpler. But the shares would add up to less than the limit, and a project that had tidied up would be refused saves that fit.

## Cost

A new note in a ring's state. The first save that grows an overdrawn ring takes four attempts, and needs all of the project's rings to be up ([KH20i](KH20i.md)). Every save's last attempt reads the ledgers once more.
The rings trust a writer to settle first, so one who changes her client can still use what a ring has freed.

## Tests

In `execution/tests/execution/room.rs`: `a_project_that_is_over_its_quota_cannot_fill_again_what_one_ring_has_freed` and `the_halves_of_a_project_that_was_over_its_quota_grow_only_once_a_writer_has_asked_for_a_hold`.
`a_split_project_that_was_over_its_quota_can_use_only_what_it_has_freed_beyond_the_excess` in `cli/tests/cluster/settings.rs`. The planted bugs begin with `w15-`.
