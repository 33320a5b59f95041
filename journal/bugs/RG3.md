# RG3: with a provider that follows the specification, everyone was named `user`

**State:** fixed

## How it showed

A model found it, with a provider that gives names only at UserInfo. The 200th person could not enrol.

## Cause

The site read only the ID token, and tried 199 numbers.

## Fix

If the token lacks a name or a required claim, the site asks UserInfo, whose `sub` must be the same. A UserInfo that fails, fails the sign-in. The numbers have no end, and the name of someone revoked is not given again.

## Cost

One more request to such a provider. A UserInfo that answers only with a signed token is refused.

## Tests

`test_claims_come_from_user_info_too_and_names_never_run_out`, in `web/tests/test_sign_in.py`.
