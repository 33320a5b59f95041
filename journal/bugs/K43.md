# K43: honest leaders are replaced behind a narrow link

**State:** its test passes, since [one deadline](../one-deadline.md). The rest of this page is from before that.

## How it showed

The guide to leaders admits several cases. In the simulator, one client copied 50 to 200 files of 64 KiB into one ring. Behind links of 15 Mbit/s, the leader was replaced. Behind 10, 25, 40 and 100 Mbit/s it was not, in one run each. Every save was answered.

## Cause

By reading, a leader's pacer never falls below 20 Mbit/s, and a leader that sends less than 18 Mbit/s does not count as working hard (rule L5). Members cannot tell such a leader from one that is slow on purpose.
The other cases, which are several rings on one link, a proxy and a system without BBR, were not reproduced.

## Fix

None. A lower bar would let every lying leader slow its ring by as much.

## Cost

None.

## Tests

`a_copy_behind_links_of_15_mbit_s_replaces_no_leader` in `sim/tests/views.rs`, which is expected to fail.
