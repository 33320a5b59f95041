# KR98: a site that crashes just after a save cannot serve that user without a quorum

**State:** open

## How it showed

A model, testing reads at a site that is cut off, killed all four members just after a save, and started the user's own. `keel cat --newest` failed, since that member held only a state below her floor. The refusal is true, and nothing is lost.

## Cause

A member shows a certificate as soon as it has it. It logs about one in 100 ms, and that record reaches the disk only with its next vote, up to a second later.
After a crash it has the block and its lock, but nothing that proves the header. A floor holds only a term and a height, so the reader cannot supply the proof either.

## What was tried

**Show no certificate until it is synced.** We built this. `finalize` logs every certificate and asks for a sync. The host holds back its answers to clients, and its events for the reads part, until that sync ends.
That puts a third sync on the path of every save, and two of the simulator's 43 trials then missed their bars:

| trial | what it measured |
|---|---|
| `a_rash_leader_is_held_to_the_bar_in_every_seed` | an excess of 402 ms |
| `a_lag_that_a_busy_project_does_not_cause_does_not_starve_it` | an excess of 161 ms |

By reading, it also makes a member with a stalled disk stop answering its site and feeding its secondaries, where today it follows the others' certificates. That is a commoner fault than this one, so we took the change out, without running it on real processes.

Two more were only thought through:

- **Sync each certificate at once, and hold nothing back.** The gap shrinks to one sync and does not close. An idle ring would sync half as often again.
- **The profile keeps the floor's certificate, and hands it to a stranded member.** It costs saves nothing, and also covers a certificate that the user got from another site. It needs a new format of the profile and a new message, and fails only if the member had not synced the block. We would try this next.

## Tests

`r98_a_site_that_crashes_just_after_a_save_still_serves_that_user_without_a_quorum` in `cli/tests/cluster/operations.rs` is expected to fail.
