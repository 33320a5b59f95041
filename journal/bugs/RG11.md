# RG11: one newcomer could stall a lab's site

**State:** fixed

## How it showed

A model found it. 1,000 requests for the welcome page took 1.4 GB, and others waited over 10 s.

## Cause

That page took no turn, and each request read all users.

## Fix

A newcomer has two requests under way. Those who wait together share one reading of the names.

## Cost

None.

## Tests

`test_a_newcomer_has_few_requests_under_way`, in `web/tests/test_sign_in.py`.
