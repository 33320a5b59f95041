# RG12: a site that was dismissed still acted as everyone, and nothing said so

**State:** fixed

## How it showed

A model found it, with `admin group --dismiss`.

## Cause

The command did not look for keys that hang on the manager.

## Fix

Before it asks, the command says that the site goes on, for how many people, and names `admin revoke`. It also says if the manager stays a member. It does not revoke, since a lab may close its enrolment in this way, and a revocation cannot be undone.

## Cost

It lists all people's devices.

## Tests

`test_dismissing_a_site_says_that_it_still_acts_as_its_people`, in `web/tests/test_sign_in.py`.
