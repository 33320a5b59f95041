# K26: a member that copies slowly collects nothing

**State:** open

## How it showed

A member whose link is slower than its ring's saves copies again and again, and its disk grows.

## Cause

A copy pins all of its ring's chunks until it ends.

## Fix

None. Since [KC2](KC2.md) the growth ends at the reserve, where the copy leaves the content out and so finishes.

In the test the ring's new blocks take 2.1 of the link's 3 Mbit/s even during the copy, so each of its six rounds takes over a minute. Three changes were tried:

- End the copy after one round. The member voted after 90 s, which passes the test. But fetching the remaining content then cost it blocks, it fell out of reach again 80 s later, and its disk grew to 22 MB, where it had been 12.
  A large ring also needs the later rounds.
- End it after two rounds. The member never voted.
- Leave the content out of the second round. The member never voted, and began 17 more copies.

So a fix needs content to yield to blocks on the link, in the copy and in the chunks part, and the pin to move with each round. That was judged riskier than the bug.

A later trace of the messages found two more causes.

- The member is the writer's nearest, so she keeps it as her witness. Its link then gets each save twice, at 4.2 of its 3 Mbit/s, and not even one node arrives in time. A smaller first window of nodes was a wrong guess, and changed nothing.
- With her messages dropped, two changes were tried together. A copy left the content out once a round of over 10 s had failed to halve, and a refill's window could fall to one request.
  Rounds then took 53, 32 and 2 s, and the member voted. But it soon began another copy, though it was within reach of the blocks. Four failed fetches do that, and a fetch has only 500 ms.

So a fix also needs the client to pass over a witness that is copying, and a fetch that is slow not to count as failed.

## Cost

The member does not vote meanwhile.

## Tests

In `sim/tests/seats/full_disks.rs`: `a_member_whose_link_is_faster_than_its_ring_catches_up`, which is expected to fail. Its member's disk grows to twice the live data, which it does not assert.

## After the refill's window was narrowed

With [FU4](FU4.md)'s fix the member voted within the test's time on five seeds of six, the test's own among them. That is no cure: it voted only between copies, and its disk grew to between 72 and 95 MB, for 6 MB of files.
So the test now also demands that it goes on voting.

## After CO40 and CO41

Those fixes shift the timing of a copy a little, and the member then caught up on the test's one seed. So the test now demands that on six seeds, the first among them. It still fails.

## After blocks came from disk

A copy now has one round, and [a replay](../replaying-from-disk.md) sizes its ranges and its patience by what arrives. The test still fails, and was not traced again. The client's choice of witness is unchanged.
