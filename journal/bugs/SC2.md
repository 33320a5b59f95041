# SC2: a member that was away copies the state again and again

**State:** fixed

## How it showed

A ring whose map is larger than a member's page cache takes some hundreds of scattered saves a second, and the member is away for over 15 s. It logs `caught_up_by_copy`, and a second later `copied_state` again.
With 5.5 million versions and 500 saves a second, a copy took 145 s and began again. The link is fast, so this is not [K26](K26.md).

## Cause

Peers keep 15 s of blocks, and a round of the copy takes longer. For each changed branch, `reads/src/state_transfer/descent.rs` reads every unchanged child from its own disk, one at a time.
`chunks/src/refill/survey.rs` then looks up every version of each changed leaf. That is about 1.4 ms for each missed save.

## Fix

The member [replays blocks from its peers' disks](../replaying-from-disk.md), and the rounds of copying are gone.

## Tests

`sim/tests/seats/long_absences.rs`. The rows `away` and `wipe` of `lab/size.sh` try it at full size.
