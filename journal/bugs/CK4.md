# CK4: after a recovery beside liars, an honest member does not vote again in time

**State:** open. A model found it.

## How it showed

Of 1,000 storms of each of the six kinds, with the servers of f166631f, five failed. Three are [CK3](CK3.md): `upgrades` 617, `handovers` 503 and `any` 914. The other two are `disasters` 92 and 782, in which a member has not voted 20 s after the storm. No storm broke a promise of safety.

## Cause

It was not traced. In seed 92 the member replays one ring's blocks for over 50 s without a pause, on links of 100 Mbit/s, and does not catch up. Seed 782 was not read.
Since [SZ2](SZ2.md)'s fix a replay goes on while any peer sends what it needs, so that fix may be the cause. Nobody has run these storms without it.

## Fix

None was tried.

## Tests

`audit/bugs/CK4.sh`, which is expected to fail. Any change to the servers' messages may turn that storm.
