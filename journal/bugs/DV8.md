# DV8: after a recovery, a used invitation made any new key a device

**State:** fixed

## How it showed

A model found it, trying to break the new rule. Three hours after a restore had lost the addition, a stranger with the file became that person.

## Cause

An invitation that was open in the lost time lasted 30 days more, so that its device could return. But the ticket can sign any key.

## Fix

That grace is gone.

## Cost

A lost device needs a new invitation. If the catalog has lost all that she still has, the administrators must revoke and enrol her.
Within its hour, an invitation whose use was lost still works once more, as a user's does.

## Tests

`w27_a_device_that_a_recovery_lost_has_no_right_until_it_adds_itself_again`, in `execution`.
