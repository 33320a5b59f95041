# UR1: a sign-out from an old page ended nothing

**State:** fixed

## How it showed

A model found it. After a restart of the site, Ada pressed *Sign out everywhere* on a page that was still open. It looked as always, and her lost browser read on.

## Cause

With no session the site knew no account, and gave the same redirect.

## Fix

A second cookie has her account and the time of her authentication, sealed with the site's key. It can only sign her out, and only while that authentication counts. With neither cookie, the page says that no other browser was signed out.
A trip to the provider would have named her too. But a form may not lead there, and a link that signs out can be sent by anyone.

## Cost

One more cookie.

## Tests

`test_a_sign_out_holds_from_a_page_whose_session_has_ended`, in `web/tests/test_sign_in.py`.
