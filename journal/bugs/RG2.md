# RG2: whoever had invited a site was a stranger at the next one

**State:** fixed

## How it showed

A model found it. After `people/` was lost, and at the lab's next site, Vera was offered *Create my account*, which would have bound her account to an empty person.

## Cause

That of [RG1](RG1.md).

## Fix

The site knows her by the catalog's tie, says whose the account is, and takes only an invitation of that person. She must still invite it again: [the design](../whose-a-key-is.md) says why no site may add a key to her by itself.

## Cost

As RG1's. If the site held her last key, only the administrators can help.

## Tests

`test_an_account_that_invited_a_site_belongs_to_its_person_for_good`, in `web/tests/test_sign_in.py`.
