# CL16: the site showed no page of a later ring while the first was down

**State:** fixed

## How it showed

A model, testing the web site, stopped a split project's first ring. The pages of another ring's folder and file gave 503.

## Cause

Each page asked the first ring for the user's right.

## Fix

`User::right_at` asks the ring that holds the page's key, which is also the ring that enforces it. S3's search for lost bytes had the same mistake.

## Cost

None.

## Tests

`propagation::the_site_shows_a_later_rings_files_while_the_first_ring_has_no_quorum` in `cli/tests/cluster`. Planted: `site-asks-the-first-ring-for-a-right`.

## What else was weighed

A first try sent `Query::Right` with the page's key. That failed, since a query is routed by its own key.
