# RG6: the session of an ended key wrote into her next key's profile

**State:** fixed

## How it showed

A model found it. A stolen session posted a fingerprint, and Vera's new key could no longer open her own project.

## Cause

The new profile took the old one's path, and the old sessions stayed.

## Fix

Each key is used through a path of its own ([UO3](UO3.md)). A key's sessions end when the site finds that it has ended, at a sign-in or by a check beside her requests. Their authentications count no more. An error that asks for `project forget` has a button.

## Cost

One read of the catalog in ten seconds for each person who is active.

## Tests

`test_a_key_that_she_has_ended_takes_its_sessions_along_and_a_leaver_stays_out` and `test_she_can_forget_a_fingerprint_that_she_gave_for_the_wrong_project`, in `web/tests/test_sign_in.py`.
