# RG1: a member who had been ended got back in at the lab's site

**State:** fixed

## How it showed

A model found it. Ada had joined the site by *I already use Keel*. After `group end-devices` she signed in, pressed *Create my account*, and had the group's files and her name again.

## Cause

The site asked only whether the person that it would have enrolled was revoked. Only a folder tied an invited account to its person.

## Fix

`Keel::person_with_account` finds the person by the enrolment, by the catalog's *tie*, or by the keys that the site has held. The catalog keeps a tie for good, and enrols no tied account (rule W30). See [the design](../whose-a-key-is.md).

## Cost

The tie needs level 4. Until then only `people/` knows, so the hole is open if that is lost, and at the lab's next site. Someone who is revoked and enrolled anew cannot use that account at the lab's sites.

## Tests

`test_an_account_that_invited_a_site_belongs_to_its_person_for_good`, in `web/tests/test_sign_in.py`. `w30_an_account_belongs_to_one_person_for_good`, in `execution/tests/execution/devices.rs`, at both levels.
