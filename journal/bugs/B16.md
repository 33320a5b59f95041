# B16: a leader that stamped its headers two seconds early kept every joiner out

**State:** fixed

## How it showed

`keel admin replace` gave up after 300 s and blamed the joiner, in every ring that such a leader led. The rings saved as usual, so nobody complained of the leader.

## Cause

A joiner asked for its seat only while its newest header's stamp was at most 3 s old by its own clock. The members allow a stamp to be 3 s early, which left nothing for the lag that the test was meant to measure.

## Fix

The lag is now measured between two stamps: the joiner's own newest header, and the newest certificate that it knows. The clock only shows that this certificate is not from long ago, and allows twice the tolerance for that (rule M1).

Comparing heights with the members' heartbeats was rejected, since a busy ring goes on by hundreds of heights in a second, and an idle ring by one.

## Cost

A joiner that is cut off from every member may go on asking for 9 s, and not 3 s.

## Tests

The tests of `sim/tests/seats/backdating_leader.rs`. Planted bug: `m1-early-stamps-keep-joiners-out`. The storms have the attack as `Backdate`, in the place of one of their two draws of `Mutate`.
