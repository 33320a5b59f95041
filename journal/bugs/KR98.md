# KR98: a site that crashes just after a save cannot serve that user without a quorum

**State:** fixed

## How it showed

A model, testing reads at a site that is cut off, killed all four members just after a save, and started the user's own. `keel cat --newest` failed, since that member held only a state below her floor. The refusal is true, and nothing is lost.

## Cause

A member shows a certificate as soon as it has it. It logs about one in 100 ms, and that record reaches the disk only with its next vote, up to a second later.
After a crash it has the block and its lock, but nothing that proves the header. A floor holds only a term and a height, so the reader cannot supply the proof either.

## Fix

The floors keep their certificates, for the eight rings with the latest headers. When a member says that it is behind the floor, the read shows it that certificate, once. The member takes it only if it holds the block, and the read's next request is answered.
That also covers a member that was cut off just before the commit votes reached it. If the other members saved the file before this one had its block, the site does not hold the file, and the refusal is right.

## Cost

Nothing on the servers. A profile's floors are in format 7, and grow by about 2 kB for each of those rings. They are written as often as before. There is one new message.

## What was tried

**Show no certificate until it is synced.** We built this. `finalize` logs every certificate and asks for a sync. The host holds back its answers to clients, and its events for the reads part, until that sync ends.
That puts a third sync on the path of every save, and two of the simulator's 43 trials then missed their bars:

| trial | what it measured |
|---|---|
| `a_rash_leader_is_held_to_the_bar_in_every_seed` | an excess of 402 ms |
| `a_lag_that_a_busy_project_does_not_cause_does_not_starve_it` | an excess of 161 ms |

By reading, it also makes a member with a stalled disk stop answering its site and feeding its secondaries, where today it follows the others' certificates. That is a commoner fault than this one, so we took the change out, without running it on real processes.

**Sync each certificate at once, and hold nothing back.** This was only thought through. The gap shrinks to one sync and does not close. An idle ring would sync half as often again.

## Tests

`r98_a_site_that_crashes_just_after_a_save_still_serves_that_user_without_a_quorum` in `cli/tests/cluster/operations.rs`. It now stops one member first, so that the user's site is sure to be a signer.
`a_member_that_loses_power_just_after_a_save_serves_it_to_its_user_without_a_quorum` in `sim/tests/seats/restores.rs` has all four, on six seeds. Planted bug: `r4-a-reader-shows-no-certificate`.
