# OP57: a second new site was refused while the catalog was down

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

Two new sites were added one by one in an outage. The first one's line gained a round trip to the second, and every server refused the second `add`.

## Cause

`add` repeated each record that only an introduction has, even if it had changed. No introduction may change a site.

## Fix

A changed site waits for the `add` after the recovery, as a published one does.

## What is left

OP57a: the address of a server that was only introduced cannot be corrected before the recovery. An introduced address would give way to the first order's, once the catalog publishes that.

## Cost

Until that `add`, the two sites count as the default distance apart.

## Tests

`lost_layout::a_second_new_site_is_added_in_an_outage_though_the_first_gains_a_round_trip`. Planted: `an-introduction-changes-a-site`.
