# B3: a ring that was lost just at a handover was never recovered, though the leaver had it all

**State:** fixed

## How it showed

One member was restarting while another was replaced, and the two others were lost as the handover was certified. Only the leaver had the last blocks. Each recovery was signed,
and then waited for members that could never get its header.

## Cause

Members fetched blocks, states and content only from the present committee, and blocks only from those that send heartbeats.

## Fix

Rule M6, as for [B6](B6.md). A member that holds no certified header of its epoch asks the former members for blocks, once each live member has failed it. A state transfer asks
them for their states and for content (`EpochChain::former_members`). A leaver that has restarted offers its state although it cannot finish R1.

`keel admin recover` proposes no successor until f+1 survivors hold that handover. If the leaver is down too, the command times out, and can be run again once it is back.
The test of that is `no_successor_is_proposed_until_the_survivors_hold_the_handover_that_their_epoch_builds_on` in `sim/tests/seats/successors.rs`.

## Cost

A former member that is dead and still listed costs one timeout for each fetch that reaches it, and for each chunk that no member has. Not measured. No format changes.

## Tests

`a_leaver_gives_the_new_members_the_blocks_or_the_state_that_nobody_else_has` in `sim/tests/seats/fetches.rs`. Planted bugs: `m6-no-blocks-from-former-members`,
`m6-no-state-from-former-members`, `m6-no-content-from-former-members`.

## Attacked

Held, by reading. A former member's offer needs a certificate, and its nodes, chunks and blocks are checked by hash. One that lies or is slow is dropped like any other source.
