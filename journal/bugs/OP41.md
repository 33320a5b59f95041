# OP41: the `drain` that `recover` advised could never succeed

**State:** partly fixed. A model found it, testing the operator's tools.

## How it showed

Every member had been replaced and removed since the backups. After the restore, the new servers refused the old ones, and copied nothing.

## Cause

A directory never forgets a removal, as in [OP34](OP34.md).

## Fix

The command and the runbook now give the step that was missing: restart the new servers with a member's `founding.keel`.

## What is left

Without that step the drain still stalls, and `keel status` does not say why. A server could forget a removal once a later recovery seats that server. But administrators who never knew of a theft would then let the thief in everywhere, so that was not done.
