# VR7: a restore brought back a withdrawn code

**State:** fixed

## How it showed

A model found it. Ada signed out, the servers were restored, and the thief's machine joined within the code's hour.

## Cause

The site deleted a ticket's file once it had withdrawn it.

## Fix

It renames the file, keeps it for its hour, and withdraws the ticket again after a recovery.

## Cost

As with a lost removal, he can come first: in the seconds before the site sees the recovery, or while it is down.

## Tests

`test_the_site_withdraws_a_code_again_after_a_restore`, in `web/tests/test_restore.py`.
