# FU4: content flooded a slow link, so a member that its ring needed never voted

**State:** fixed

## How it showed

A model, trying to break the fix of [FS8](FS8.md), ran that bug's script on real servers. One member was full, and another came back over 10 Mbit/s after missing 100 MB. Nothing was saved in 112 s, and the member had only 58 MB by then.

## Cause

The log showed that FS8's fix worked: the first copy ended after 1 s. But the refill had asked each of three members for 12 chunks, which is 30 s of that link, and that much opened eight more connections from each.
No chunk was whole within 2 s, so each source counted as silent, and its requests went to the next, while its own answers were still on their way. That went on for good. Blocks and nodes came too late behind the flood, so the member began copy after copy.

## Fix

A refill has its own share of each source's window. It begins at one chunk, doubles while chunks take under half a second, and falls back if they take over a second.
While the share is under six chunks, a source that has acknowledged the requests has 10 s to deliver, and not 2 s. The script's ring now saves after 4 s, and no source is dropped.

## Cost

A refill takes about four more round trips to reach its full rate. A source that dies in those, after its acknowledgement, holds up its few chunks for 10 s.
Under about 2.5 Mbit/s, three chunks take over 10 s, and some are asked for twice, as before.

## Tests

`content_neither_floods_a_slow_link_nor_keeps_a_needed_member_from_voting` in `sim/tests/lost_data.rs`, on six runs. FS8's test limited the refill's rate and not the link, so it could not show this. Planted bugs: `refill-begins-with-a-whole-window` and `refill-asks-twice-over-a-slow-link`.

## What else was weighed

- **Order no content while the ring needs the vote.** The reconciliation would flood the link a moment later.
- **One window for all sources.** It would keep the queue shorter, but a slow liar, or a chunk that nobody has, could take its only place.
- **Send nodes and fetched blocks on another connection.** The flood would stay, and waste over half of the link.
