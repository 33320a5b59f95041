# K116-collector: the tests of the map's collector raced with its thread

**State:** fixed, in the tests

## How it showed

A model ran the store's `nodes` tests 40 times on a busy machine, and 11 runs failed, in three tests. A fourth failed later.

## Cause

The tests were wrong, in two ways. No failure was a live node that the store had lost.

- `wait_for_the_collector` stored 32 empty checkpoints, since those once blocked behind the collector. They no longer do, so it did not wait. And steps that queue up are run as one, which starts a grace period later. So dead nodes were still there.
- `a_ring_that_is_joined_again_at_once_is_not_deleted_for_having_been_left` left a ring, computed a new state, and only then began its copy. In between, the store may delete the ring, as it was told to. A real copy announces itself, and then looks at what the disk has.

## Fix

The helper waits until `Store::is_collecting` is false, and is called after each checkpoint where a test counts them. The second test holds the store's thread until the copy has begun. No assertion, size or count changed.
Two tests that a recovery loses no node are stricter now, since the collector is sure to have run.

## Cost

None.
