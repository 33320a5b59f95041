# KM3: a killed `project rm` left the old versions readable

**State:** fixed

## How it showed

The command was killed just after the catalog had decided. The project was no longer listed, and a former member still read its old versions (K14).

## Cause

Only a client took the catalog's decision to the rings.

## Fix

The decision is an entry of the catalog's log, which every ring imports by itself ([KH9](KH9.md)). So is a cancellation.

## Cost

Every ring imports each removal, even of another ring's project. Not measured.

## Tests

`a_project_is_whole_or_erased_in_every_ring_wherever_its_removal_is_killed` and `a_removal_that_stops_after_its_commit_is_finished_by_the_servers`.
Planted bug: `propagation-news-omits-removals`.
