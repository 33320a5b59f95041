# OP12a: a server that had lost its state deleted the bytes of dropped saves

**State:** fixed. A model found it, fixing [OP12](OP12.md).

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

## A fork with no recovery

The first fix left this out, and the simulator then showed it. Two signers were put back, and went on with the member that had missed a save. The third signer came back without its map, and deleted the save's bytes.

The lock's header has its term, so the state that takes its place shows whether the ring went on from it (rule T3). A member looks there before it takes a copied state, and before a certificate passes the lock after a gap. It sets aside the chunks that the new state lacks.
A leaver asks for the proof, as for a header that it holds (rule M2). If a member crashed with a lock whose block it never had, and a view change then dropped that block, it may set aside some garbage needlessly.

## A server that has lost its log too

It sets nothing aside, and that is a lost disk. Nothing on it says what it voted for, and a chunk of a dropped save is just like one of a version that was erased while it was away, which must go.

## Tests

`a_server_that_has_lost_its_state_sets_aside_the_chunks_of_dropped_saves`, in `cli/tests/cluster/set_aside.rs`, and `the_chunks_that_no_readable_version_has_are_copied_out_for_a_lost_or_damaged_state`, in `store/tests/store/set_aside.rs`.
In `sim/tests/seats/set_aside.rs`: `a_signer_without_its_state_sets_aside_the_chunks_that_restored_members_went_on_without` and `a_server_without_its_state_sets_nothing_aside_if_its_ring_has_dropped_nothing`.
Planted bugs: `chunks-of-a-lost-state-are-not-set-aside`, `f6-a-lost-state-hides-a-fork` and `m2-a-leaver-without-its-state-asks-nobody`.
