# CL14: after signing out, the token still worked at a second site

**State:** fixed

## How it showed

A model, testing the web site, ran two sites with HTTPS on one profile, and signed out at one.

## Cause

A site read `web.token` only at its start.

## Fix

It reads that file at each sign-in and request. If the token has changed, the session ends too. If the file cannot be read, nobody is let in.

## Cost

One read of a small file for each request.

## Tests

`test_signing_out_ends_the_session_and_the_token_at_every_site_of_the_profile` in `web/tests/test_devices.py`, in a real browser.
