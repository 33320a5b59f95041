# WB2: the web site could not show a snapshot without a quorum

**State:** fixed

## How it showed

A model, testing the site in a browser, paused three primaries.

## Cause

Each page also read the user's right and the retention rule, fresh.

## Fix

A page of an earlier state reads neither. It changes nothing, and the ring checks the right on the read itself.

## Cost

None.

## Tests

`test_a_snapshot_is_shown_without_a_quorum`, in a browser.
