# VR5: a code that is a device's key is not withdrawn

**State:** open

## How it showed

A model found it. The thief pasted his own device's key as a code. Ada signed out and ended that device, and he joined again with the invitation.

## Cause

`withdraw_invitation` took a live device's key for done.

## Fix

Only the silence is mended. It fails as for anyone else's key, so the sign-out's page says that a machine may still join, and tells her to look again in an hour.
He can still join within that hour, as [UR3](UR3.md) says of any key. To stop it, the catalog would have to refuse a ticket that is an ended device's key, which needs a level.

## Tests

`audit/bugs/VR5.py`, which is expected to fail. The warning is in `test_a_sign_out_withdraws_the_invitations_that_no_machine_has_used`, in `web/tests/test_sign_in.py`.
