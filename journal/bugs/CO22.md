# CO22: with no quorum, `ls -r --newest` waited 1.5 s for each ring in turn

**State:** fixed

## How it showed

A model, testing the core, found it. Ten rings took 18 s, and one took 4.5 s, against the manual's 3 s.

## Cause

Each ring's search began when the listing got there. Before all that, the project's name waited 3 s for a fresh confirmation.

## Fix

Once one ring has shown no quorum, a listing searches all the rest of its rings together. The name is confirmed by the first ring's search, which the next read then uses.

## Cost

A listing of several rings takes two searches. A ring that does not answer at all is waited for twice.

## Tests

`folders::outages::a_listing_searches_the_rest_of_its_rings_together`.

## What else was weighed

To skip the fresh try in the other rings would be faster. But they may have a quorum, and the answer must then be fresh.
