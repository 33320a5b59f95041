# CK2: after full disks and beside a liar, four rings save nothing for at least 5.5 s

**State:** open. A model found it.

**Rank:** mild as seen, but the stall had not ended when the check did, so its length is unknown. No loss or wrong answer was seen, but the storm's final audit did not run. Model-made, and seen only in the simulator.

**It takes** a ring of four with one liar who withholds commits, all disks nearly full for 0.7 s, processors slowed 16 times, and the simulator's `unstored_updates` of 10, where a usual storm has 400,000.

**The promise:** P31, P34 and P184: saves go on, and a full member comes back by itself.

**Expected:** six rounds of saves within 6.04 s, once the faults end. **Got:** the second round was never answered.

**The trace** of `keel-sim --seed 30000141 --faults full-disks --trace calls`:

- 21.59 s: all disks are nearly full. 22.32 s: they are large again, and the storm is over.
- 22.60 s: the honest s3 "stopped executing updates until a late checkpoint is stored".
- From 22.87 s to the end, at 28.45 s, no ring but the catalog certifies anything. The rings depose their leaders again and again. s3 fetches missing blocks about 400 times.

**The cause** is not found. With s1 lying, every quorum needs s3. So see first whether s3's checkpoint is ever stored after its disk has room (`consensus/src/wal/checkpoint.rs`). The simulator's disk may be at fault instead.

**How often:** one storm in this check, on f3870d62. It replays on 26ea712a. `audit/RESULTS.md` has the count of storms.
