# K4: a server forgot its votes in a ring that its `founding.keel` did not list

**State:** fixed

## How it showed

By reading. With an old `founding.keel` and no checkpoint of a new ring yet, that ring's records were not replayed. The next checkpoint dropped them, and the voting key lived on.

## Cause

A ring's records cannot be verified without its founding committee, and records that do not verify are skipped.

## Fix

A server refuses to start if its log has records of a ring that neither `founding.keel` nor a checkpoint knows. So a failed write of that file can cost a start, but no vote, and it stays an error in the log.

## Cost

The operator must copy a current `founding.keel` from another server. One with a ring that the server has left since is needed too.

## Tests

`a_server_does_not_start_without_the_votes_of_a_ring_that_its_directory_lacks` in `server/tests/runtime.rs`. The planted bug is `votes-of-an-unlisted-ring-are-dropped`.
