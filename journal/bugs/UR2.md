# UR2: a lost browser got her next key, if the site had restarted

**State:** fixed

## How it showed

A model found it. Ada ended the site's key from her PC, and the site restarted. The lost browser signed in on the provider's memory.

## Cause

The end of a key took its date only from sessions in memory, which also go after 12 hours.

## Fix

The site keeps on disk the latest authentication with which each account has used a key. An end counts from that.
The catalog's time of the end would need no file. But it cannot tell a provider that never dates a token from a thief who has removed `max_age`.

## Cost

One synced write at each sign-in. An authentication that last used the key under 0.3.0 is not on disk, so it counts unless a later one is.

## Tests

`test_no_authentication_that_has_used_an_ended_key_gets_the_next_after_a_restart`, in `web/tests/test_sign_in.py`.
