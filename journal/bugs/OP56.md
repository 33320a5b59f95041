# OP56: one ring that was down made `accept-loss` skip every lost `unshare`

**State:** fixed

## How it showed

A model found it, testing the operator's tools. After a restore, an owner ran `accept-loss` while another project's ring was down. It told her to run it again if a loss was still reported. None ever was, and a member whom she had removed read her next file.

## Cause

The command gave up the lost floors, and returned the down ring's error before it made its repairs.

## Fix

It makes them in any case. Each that fails says to run the command again, with no condition. A lost snapshot's name that cannot be kept no longer holds up the others either.

## Cost

In an outage the command takes longer: it waits once for each project or group that is down and in which the profile has set a right.

## Tests

`lost_layout::accepting_a_loss_repeats_a_removal_though_another_ring_is_down`. Planted: `a-down-ring-puts-off-every-repair`. The change to snapshots' names has no test of its own.
