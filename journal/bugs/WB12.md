# WB12: the page of devices had no way to end a lost browser

**State:** fixed

## How it showed

A model found it, as a new user in Chromium.

## Cause

All her browsers share one key, and no page said that signing out ends them all.

## Fix

The page says so, and has the button. Since [RG4](RG4.md), the provider's memory does not let that browser back in.

## Cost

None.

## Tests

`test_an_attempt_works_once_and_after_a_sign_out_only_a_later_authentication_counts`, in `web/tests/test_sign_in.py`.
