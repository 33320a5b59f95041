# OP34: `recover` said that no data was left while removed servers ran from whole backups

**State:** partly fixed. A model found it, testing the operator's tools.

## How it showed

A ring's machines were replaced and removed after their last backups, and the new ones were lost. `recover` said that there was nothing to recover from.

## Cause

A profile never forgets a removal, and asks no removed server, since its key may be in other hands.

## Fix

The error now names the removed members, says that they were not asked, and points to the runbook. That gives the way back, from a new profile.

## What is left

Profiles that knew of the removals stay shut out of the recovered cluster. Letting them in needs an order that undoes a removal. No test covers the new message.
