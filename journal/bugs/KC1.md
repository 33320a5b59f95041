# KC1: a nearly full member never freed space again

**State:** fixed

## How it showed

A member under its reserve declined one file of 5 MB. Users then deleted 400 MB. The others freed it, and this member kept all of it for good.

## Cause

A pass swept only if no chunk was missing, since a walk ended at the first missing chunk and left the rest unmarked. A full member could never fetch that chunk.

## Fix

A walk over a saved version goes on past a missing data chunk, in a pass and in the backfill, so that all we have is marked or leased. A full member fetches missing index chunks into memory.
The sweep leaves out only a project with an index that nobody gave us.

Small files come inside blocks, and could still use up the reserve. With a quarter of it left, a member executes no block that brings new content. It falls behind, copies the state without content, and collects.
The compactor wanted 256 MiB free, and now wants twice the live bytes of the pack.

## Cost

A full member fetches the indexes that it lacks again in each pass, every 30 s. An exhausted member counts as one of the f faults while small files are being saved, and each copy restarts its pass, so in a large and busy ring it may collect only in a pause.
An index that is lost everywhere stops collection in its project until its version is erased.

## Tests

In `sim/tests/seats/full_disks.rs`: `a_full_member_that_lacks_content_collects_its_garbage_and_nothing_else`, `nothing_is_collected_that_a_missing_index_may_list` and `small_files_do_not_take_the_last_of_a_members_disk`.
In the store: `a_pack_needs_free_space_only_for_its_live_chunks`. The planted bugs are `full-member-never-sweeps`, `full-disk-takes-small-files` and `collected-below-a-missing-index`.
