# OP43a: an earlier loss excused a later recovery's missing content

**State:** fixed. A model found it by reading, and another showed it in the simulator.

## How it showed

A ring had once been recovered with a loss. A later `recover` said that nothing was lost. Its new members got no content. It said so, and still exited with 0.

## Cause

`finish_recoveries` forgave missing content in every ring if any of them had ever had a provisional epoch.

## Fix

It forgives a ring only if the recovery that it waits for, or a later one, said that saves may be lost.

## Cost

It caused [FR23](FR23.md).

## Tests

`slow_content::an_earlier_loss_does_not_excuse_a_later_recoverys_missing_content`. Planted: `an-earlier-loss-excuses-missing-content`.
