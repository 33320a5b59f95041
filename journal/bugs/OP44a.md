# OP44a: a secondary that knew of a lost `rotate` never followed a ring again

**State:** fixed. A model found it, as the second reader of [FR17](FR17.md).

## How it showed

A secondary was down while an unaware administrator recovered the cluster, and an aware one recovered the catalog again. Back up, it took every primary for a liar: "these administrators have been replaced". It served only its old state. A repeated `rotate` made no difference.

## Cause

Only the client had rule O5. And no ring but the catalog is recovered twice: a client goes by the catalog's announcement for the others.

## Fix

`EpochChain::follow` gives a follower both ways past a recovery by retired keys: a later recovery by its own administrators, or a committee that the catalog has announced under the present ones. A primary that follows the catalog gains the same.

## Cost

None on the usual path. Such a server may log that line until its copy of the catalog has caught up.

## Tests

`lost_rotations::a_secondary_that_knew_of_the_lost_change_follows_the_rings_again`, and `o5_no_server_passes_a_recovery_by_retired_keys_on_their_word_alone` in `sim/tests/keys.rs`. Planted: `o5-a-follower-ignores-the-announcement`, `o5-a-follower-believes-retired-keys`.
