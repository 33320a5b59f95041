# UR3: a machine that a lost browser had invited joined after the sign-out

**State:** fixed

## How it showed

A model found it. The thief pasted his machine's code, and held `keel login`. Ada signed out and saw no strange device. He then joined.

## Cause

An invitation is signed by the site's key, which a sign-out leaves live. A request whose body is held back outlived the sign-out in the same way.

## Fix

The site notes each ticket on disk before it gives the invitation out. A sign-out ends her requests, and has the catalog spend those tickets. `EndDevice` does that at every level, since spent tickets and lost keys share one list.

## Cost

Each withdrawn code counts among her 256 devices. If the catalog is down, or the thief has made the ticket someone's key, it is not withdrawn. The sign-out's page then says so, and tells her to look again in an hour.

## Tests

`test_a_sign_out_withdraws_the_invitations_that_no_machine_has_used` and `test_a_sign_out_ends_the_requests_that_are_under_way`, in `web/tests/test_sign_in.py`.
