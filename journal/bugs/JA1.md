# JA1: a primary whose disk hung stopped answering reads too

**State:** fixed

## How it showed

The journal admitted it. A model then froze a primary's file system under saves, and could not read a file that it had in memory.

## Cause

Once the vote log's queue was full, the consensus part blocked. It runs on the loop that also serves the connections.

## Fix

A full queue that has not moved for a second takes as much again, and says that it is stuck. The consensus part then executes only empty blocks, as for a late checkpoint (rule X5), and a state transfer waits.

## What else was considered

**Stopping at a queue that is half full.** A sound disk gets there at peak load, and dropped blocks must be fetched again.

## Cost

The queue may take twice its memory while the disk hangs. An idle ring's empty blocks would fill that too, after hours. A disk whose reads hang still holds up the reads that need it.

## Tests

The store's `a_thread_that_hangs_does_not_block_its_machine_for_good`.
