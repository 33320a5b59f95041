# VR1: a save that a sign-out cut off was refused, and applied

**State:** fixed

## How it showed

A model found it in the fix of [UR3](UR3.md). Ada signed out while a save waited for its ring. It got 403, and her colleague read the new version.

## Cause

The site dropped the handler, and answered as for a request that was never begun.

## Fix

A change that is cut off gets 503, and says that it may yet be made. Letting it run to its end would let a pasted code be noted after the sign-out has withdrawn the others.

## Cost

A removal that is cut off and applies has no note, so it is not repeated after a recovery. The same holds if she closes the page.

## Tests

`test_a_sign_out_ends_the_requests_that_are_under_way`, in `web/tests/test_sign_in.py`.
