# CK3: after a power cut, a ring that waits for the operator holds up the other rings for 10 s

**State:** open. A model found it.

## How it showed

`keel-sim --faults upgrades --seed 617` fails its last reads, on f166631f. It failed in 0.3.0 too. The upgrade has ended by then, and plays no part. `--faults any --seed 914` shows the same with one lying member of four.

## Cause

All nine servers lose power at 20.8 s. Two of seven members lie and stay silent, and so does one of the two secondaries. Ring 1 never ends its roll call, which fits its only follower being that liar: rule R1 then leaves it to the operator.
Rings 0 and 2 end theirs at 26.0 s, and vote only from 31.2 s. By reading, that is rule R2's wait for the replies in a server's other rings. A read's patience is 10 s, so the storm does not excuse the failure.

## Fix

None was tried. R2's wait is a rule of safety, so a shorter one needs the model.

## Tests

`audit/bugs/CK3.sh`, which is expected to fail. Any change to the servers' messages may turn that storm.
