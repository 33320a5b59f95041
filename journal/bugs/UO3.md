# UO3: a lab's site could not go back to 0.3.0

**State:** fixed

## How it showed

A model found it. 0.3.0 did not find a second key that the new site had made, and did not start with the setting that the changelog asked for.

## Cause

The fix of [RG6](RG6.md) changed the layout of `people/`, and that of [LM1](LM1.md) added a setting. 0.3.0 refuses one that it does not know.

## Fix

`people/` has 0.3.0's layout. The site uses each profile through a link in `by-key/`, which it points away before the folder is renamed. The setting is gone: a required `iss` admits every account, in both releases.

## Cost

Finding an account's keys lists `people/`.

## Tests

`test_a_key_that_she_has_ended_takes_its_sessions_along_and_a_leaver_stays_out`, in `web/tests/test_sign_in.py`, pins the layout. No test runs 0.3.0's site.
