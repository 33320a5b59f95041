# K68: two large runs ended with saved versions not read back

**State:** no bug

## How it showed

The audit of a run on 200 machines lacked 162 versions, and that of a run with ten million files lacked 85,165.

## Cause

We stopped both audits before their end, and each lacks as many versions as it had yet to read: see `docs/scaling.md` at 2972340d. The 162 reads found the servers stopped. We saw only the first two entries of the other list, which had never been read. A later run of ten million files was read back in full.

The other size was tried with many processes on one machine, at b440e34e, with f = 2 and no fault. Each row is one run, with a warm-up of 20 s and 60 s of load. The counts include the warm-up.

| primaries + secondaries | cores | projects | saves a second | result |
|---|---|---|---|---|
| 8 + 992 | 5 | 2 | 2 | **All 173 saves and 309 reads were answered. The audit read back all 193 versions, and every promise was kept.** The servers used 4.4 cores, and the median save took 2.8 s. |
| 8 + 488 | 3 | 8 | 5 | All 395 saves and 811 reads were answered, and all 475 versions were read back. The median save took 0.2 s. |
| 8 + 992 | 3 | 2 | 2 | The cores were full, and 2 saves of the warm-up got no answer. All 193 saved versions were read back. |
| 8 + 992 | 3 | 16 | | The preload failed, since members were overloaded. |
| 64 + 184 | 3 | 16 | | The preload failed likewise, and 185 leaders were replaced. |

The last three have the symptoms of [K67](K67.md) and [K74](K74.md). The 256 primaries of `thousand-nodes.toml` were not tried, nor 200 machines, nor the loss of a site at this size.

## Fix

None is needed.

## Cost

None.

## Tests

None, since there is no failure to show. The lab's check fails any run whose audit lacks a version, as it did these two.
