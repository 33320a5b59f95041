# OP27: restored primaries refused newer secondaries, and used version numbers again

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

All primaries were restored from backups that were older than every secondary. They refused the secondaries' links, went on from the backups, and confirmed other bytes as version 2.

## Cause

As in [OP19](OP19.md), an unlisted caller could prove nothing. Also, a roll call ended once every *listed* follower had answered, and the list came from the disk that was in doubt.

## Fix

Rule R5 lets the secondaries in. A member whose log is in doubt, and that only members as unsure as itself have answered, now always waits the 5 s that a silent follower gets. A follower that is listed in that time is asked, and its certificate shows the lost votes (R2).

## What else was considered

- Letting the secondaries in without the wait leaves a race. Four members answer each other within milliseconds, and can confirm a save before any secondary has dialled again.
- Waiting only if no follower is listed fails when the listed ones were restored too.
- A shorter wait is too short across an ocean, since the follower makes three handshakes and the member one.

## Cost

After all the members of a ring have rebooted together, it always takes 5 s to save again. Before, it took that long only if a follower was silent. A restart without a reboot is as quick as it was.

## Tests

`restores::r5_a_secondary_that_is_newer_than_the_backups_shows_that_the_primaries_are_old` runs the case on real servers. `r5_members_that_start_together_wait_for_a_follower_that_they_do_not_list` checks the wait.
