# OP12a: a server that had lost its state deleted the bytes of dropped saves

**State:** partly fixed. A model found it, fixing [OP12](OP12.md).

## How it showed

Three signers were killed after a save, and lost their maps. The ring was recovered without them. They came back, set nothing aside, and deleted the ring's content.

## Cause

Only the versions of a readable state were set aside. A lost state, the unreadable rest of a damaged one, and blocks that could not be replayed list none.

## Fix

The log's lock shows how far a server has voted. If the start did not lead to that header, and a recovery that may lose saves drops it, the store copies out every chunk of the ring's projects that no readable version has. It does the same for a damaged state.
The chunks have no names, and a large file is in pieces.

## What else was tried

A leaver could keep the content and never depart. But a member that copies the new state would collect it all the same, and nothing would tell the operator.

## Cost

The copy may be of a whole ring, so it takes at most half of the disk's room, and its list says how many chunks were left out. A leaver that is killed just after it has deleted its checkpoint may make such a copy needlessly.

## What is left

A server without a state cannot tell that members with old disks have forked the ring with no recovery, and sets nothing aside then. Nor does one whose log is lost too.

## Tests

`a_server_that_has_lost_its_state_sets_aside_the_chunks_of_dropped_saves`, in `cli/tests/cluster/set_aside.rs`, and `the_chunks_that_no_readable_version_has_are_copied_out_for_a_lost_or_damaged_state`, in `store/tests/store/set_aside.rs`.
Planted bug: `chunks-of-a-lost-state-are-not-set-aside`.
