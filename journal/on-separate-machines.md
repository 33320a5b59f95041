# On separate machines

**Decided:** these questions go to separate machines, since one machine of 32 cores cannot answer them.
**Status:** the questions are set, and not yet measured. **Code:** `lab/machines.py`.

## The questions

On one machine the servers and the load share the cores, the data is in memory, and no packet leaves the kernel.

| | what one machine showed | what it leaves open | the fewest machines |
|---|---|---|---|
| 1 | The peak has an excess of 28 ms at the median and 61 ms at the worst p99, with 24 servers on 16 cores. | Is it 25 and 75 ms when each primary has 4 cores and a disk? What do two slow leaders cost at the whole peak, and a lost site beside a liar? | 24: at each site a primary of 4 cores, its secondaries on 3, its users on 4 |
| 2 | One ring holds 36,000 saves a second. | What does it hold on 4 cores a primary, with disks, and is that 2.5 times what etcd holds there? | 4 primaries of 4 cores, and 6 for secondaries and users |
| 3 | 32 primaries cannot have 4 cores each. | Do they hold 75,000 updates a second, within a p99 excess of 150 ms? | 32 of 4 cores, and about 40 for secondaries and users |
| 4 | Large files share one disk and one memory bus. | Are 1 GB/s saved and 10 GB/s read, with small saves' p99 excess under 150 ms? | those of question 3, and more readers, since a machine moves about 0.5 GB/s |
| 5 | 1,000 processes carry only a quiet day. 12,000 separate clients need more descriptors than a process may have. | Do 1,000 servers carry the peak for them, lose a site with a stall under 1 s, repair themselves, and pass a whole audit? | about 40 of 8 cores, with some 40 servers on each of 24 |
