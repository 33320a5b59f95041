# RG4: Back signed the next person in after a sign-out

**State:** fixed

## How it showed

A model found it in Chromium. The provider remembered Ada, and sent a new code for her old attempt.

## Cause

An attempt worked any number of times, and `prompt=login` was only a request in an address.

## Fix

An attempt works once, within 15 minutes. The site always sends `max_age`, keeps the time of each sign-out on disk, and takes only a token whose `auth_time` is later. See [the design](../whose-a-key-is.md).

## Cost

A sign-out waits for the second to end. Her other browsers ask for her password again. With a provider that never gives `auth_time`, only the first half of the fix holds.

## Tests

`test_an_attempt_works_once_and_after_a_sign_out_only_a_later_authentication_counts`, in `web/tests/test_sign_in.py`.
