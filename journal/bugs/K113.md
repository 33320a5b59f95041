# K113: some space of expired large files never came back

**State:** fixed

## How it showed

A model's probe `months` moved a split project's rings, let its files expire, and searched the disks. The member that had joined all three rings always kept some of their bytes.

## Cause

There were two.

- After a split, each half's map may list the other's files. So a joiner's rings fetch the same chunks at the same moment, and each wrote them. The store skipped a second copy only once the first had reached its pack. The index then named one copy, and nothing knew of the others.
- A chunk can be discarded only once it is indexed, and the last 32 MiB of a pack were indexed only when more was written. A quiet server kept them for good.

## Fix

A large chunk is not appended again while its first copy is still buffered. Any other second copy in a stretch counts as waste when that is indexed, so the compactor frees it.
A discard of an unindexed chunk has the packs indexed, and the next reconciliation then collects it.

## Cost

A large chunk is compared with the ids of the few that are buffered. A second copy that lands in another stretch of a pack is still not counted, and goes when that pack is rewritten. That takes two parts writing one chunk at once, or a damaged first copy.

## Tests

`chunks_that_were_written_thrice_at_once_give_all_their_space_back` and `the_newest_chunks_of_a_quiet_server_can_be_discarded`, in `store/tests/store/reclaim.rs`. Planted bugs: `large-chunk-is-appended-twice`, `second-copy-is-no-waste` and `quiet-server-never-indexes-its-garbage`.

The probe had come to fail for another reason: it let the versions age by jumps of the clock, which no longer count, so nothing expired on any member. It now checks that too, and lets them expire as the ring runs. A version of each ring must be there after 100 of its 120 s. With that it showed the first failure again before the fix.
