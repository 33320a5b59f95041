# OP52: `recover` seated a server of a second `add`, and did not list it

**State:** fixed

## How it showed

A model, testing the operator's tools, added two servers one by one while the catalog was down. After the recovery, users could not reach the second.

## Cause

The second order repeated the first one's server as new, so the catalog refused all of it. `publish_introduction` takes a refusal for success.

## Fix

Records that an earlier introduction has go into an order of their own.

## Cost

One more order to sign in such an `add`.

## Tests

`lost_layout::servers_that_are_added_one_by_one_in_an_outage_are_all_listed`. Planted: `an-introduction-repeats-an-earlier-one`.
