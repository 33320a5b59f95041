# K116-full-disk: a server with a full disk sometimes said that the disk had failed

**State:** fixed

## How it showed

`a_server_whose_disk_is_full_stops_and_loses_nothing` failed in CI now and then. A model ran it 220 times with no failure. With the limited server's start put off by up to 3 s, as on a busy machine, it failed 2 times of 45.
The server had said "the disk failed: a pack could not be written", and not "is full".

## Cause

A member that catches up has more content than its log carries, so the log's thread waits for the pack's. When that failed, both reported an error, and the server prints only the first. The log's thread is woken before the pack's has reported.

## Fix

The log's thread stops without an error of its own.

## Cost

None.

## Tests

`a_pack_that_fails_under_a_vote_is_reported_once_with_its_cause`, in the store. The planted bug is `second-error-hides-a-full-disk`.
