# CU2: a replay brought erased bytes to a member that never had them

**State:** fixed

## How it showed

A model, testing [the replay](../replaying-from-disk.md), saved and erased a small file while a member was away. Its bytes were then in that member's pack and log. No reader was served them, and no release had this.

## Cause

A sender attached any chunk that it kept, and keeps an erased one until its next pass. The check since the mark would have fetched it too.

## Fix

**Content is sent or fetched for a block only if the present state has not erased it.** One function of the state says so, `may_have_erased`, and three places ask it.

- A sender asks for every final block, however it is fetched. Blocks in memory now keep their outcomes for that. The receiver takes any block that leads to a certificate without its content, and then checks its content, as it did for old blocks.
- The backfill asks before it fetches a large save of which it has no root. The chunks part is told of no block during a replay, so a member that was only paused goes the way of one that restarted.
- The check since the mark gives way to a full pass if it lacks such content. Only a pass can tell whether another version needs it.

A move keeps no record of where a version went. So a version counts as perhaps erased if it is gone, its project has moved something since, and has ever erased anything. A wrong guess costs the member a full pass, and no answer.
The first fix knew only saves of over 30 s ago, and not S3's. It also cost a cold lookup for each save. Now a project that has never erased anything costs none.

**Not chosen:** to note each erased content's hash in the state. That is exact, but lets anyone who guesses the bytes confirm the guess for good.

## What it does not cover

Bytes that left their sender before the erasure was final there still arrive ([MO4](MO4.md)): a proposal in a paused member's socket, or a copy of a state from before it. That member then collects them as every other does.
On every member, a small chunk that is collected stays in its pack until that is rewritten.

## Tests

The four tests of erased bytes in `sim/tests/seats/long_absences.rs`: a member that was killed or cut off, for 1 to 80 s, with small and large files, and with a move.
