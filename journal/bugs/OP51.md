# OP51: a dismissed manager's invitations were listed as open

**State:** fixed

## How it showed

A model found it, testing the operator's tools. `admin users` and `group members` listed an invitation that `login` refused.

## Cause

The catalog checks the inviter when the invitation is used. The lists did not.

## Fix

Both lists leave out an invitation whose inviter is revoked, or is no longer a manager. `open_invitations` still has it, since it works again if she is appointed again.

## Cost

Each list reads the groups and the inviters too.

## Tests

`a_dismissed_managers_invitations_are_not_listed` in `cli/tests/cluster/orders.rs`.
