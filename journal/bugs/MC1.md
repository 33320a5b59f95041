# MC1: five seconds of extra reads take a site down for 45 s or more

**State:** open

## How it showed

A model found it. On 24 machines at the peak's load, 200,000 more reads a second were offered for 5 s. In the next 30 s, up to 77% of one site's operations failed, and its median wait was still 2.3 s when the load ended. That site's users had lost nearly half of their cores to their host, and its servers had cores to spare. 569b872d does the same.

## Cause

It was not traced. It fits [OV3](OV3.md).

## Fix

None has been tried.

## Tests

None shows it on one machine. `audit/bugs/OV3.py` shows its likely cause.
