# NO8a: a file that was moved to other servers gets no fallback

**State:** open. It is what is left of [NO8](NO8.md).

## Cause

A member sees the same in two histories. In one, a file is deleted and expires, and its bytes must go. In the other, it was first copied to a ring in which that member has no seat, and that ring has lost the bytes.

## Fix

None. The delete would have to say where the file went, which a user's own `cp` and `rm` never do. Or no server could free anything while any ring of the cluster lacks a file, and one lying member could then fill every disk.

A second model agrees. The two histories differ only in a ring that this member does not see, and in a private project not even the hashes of the copy match.

## Tests

`a_version_stays_if_the_next_was_moved_to_a_ring_on_other_servers` in `sim/tests/seats/fallbacks.rs`, which is expected to fail.
