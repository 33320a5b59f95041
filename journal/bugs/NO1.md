# NO1: sites that were given up confirm saves again, on their own secondaries' word

**State:** open. A model found it, trying to break rule F9.

## Cause

Rule R1 lets 2f members go on if followers answer at over half of the sites. Those at the lost sites were off during the recovery, so they have no reservation. This is what is left of [OP19a](OP19a.md).

## Fix

None. The six servers see just what they would after a power cut at three sites with the fourth down, and P34 demands that they save then.

A follower whose own log has lapsed could be made not to vouch. That would end this bug, but every such power cut would then wait for the operator, which P34 does not allow. We did not build it. Having `recover` refuse would leave three lost sites with no way out.

## Tests

`audit/bugs/NO1.sh`, which is expected to fail.
