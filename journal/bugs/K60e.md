# K60e: a recovery that drops a project's freeze leaves its removal unfinished for good

**State:** open

## How it showed

While [F9c](F9c.md) was attacked, with real processes. After a recovery that lost saves, `keel project create` of a removed project's name exited with 2, "it is not a valid operation here", each time.

It was then brought about on purpose. One member of the project's ring was stopped, the project was removed, and the other three members were lost. The ring was recovered from before the removal. The catalog kept the removal, since other servers had copies.
`recover` said first that saves may be lost. After it:

- Three creations failed in that way. They left the name claimed: `keel project ls` listed it, and a save under it was refused.
- **A member whose profile remembered the old project saved a file in it, and read it back, with no word of the removal.** The owner could not read that file by the project's name.
- `keel project rm` and then `create` gave a project that worked. That member's profile still read the old one.

## Cause

A ring erases a project only if it has frozen it, so that a forged catalog certificate erases nothing. The recovery drops the freeze, and the ring then refuses the catalog's decision as invalid (`follow_removal` in `execution/src/removal.rs`).
A creation claims the name, and then brings the previous project's removal to its rings, so it fails there. Nothing freezes the old project again.

## Fix

None has been tried. The ring cannot just take the catalog's word, and it may have live files again. A creation that went on regardless would leave the old project in use.

## Cost

None.

## Tests

`a_ring_whose_recovery_drops_a_freeze_can_finish_the_removal` in `execution/tests/execution/removal.rs` is expected to fail. It shows the ring's refusal. No test in CI shows what the commands then do.
