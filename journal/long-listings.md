# Long listings

**Decided:** a caller that keeps no listing gets it in parts of 10,000 files. A page that is torn after the first part fails the listing.
**Status:** holds. The mount, the plans of `rm` and `mv`, and fsspec's calls still keep theirs. **Code:** `client/src/handle/lister.rs`, `sync/src/parts.rs`.

**The problem.** The lister held back all of a ring's pages, so that it could start again if a later one was torn (rule Q5). `keel ls` of a million files took 3.6 GB, and printed nothing until it had them all.

| option | verdict |
|---|---|
| Hand on each page at once | A folder of two pages would fail where it started again before. |
| Spill to a file | It bounds memory, but the first line still waits for the last page. Not built. |
| **Hold back 10,000** | Chosen. A page is torn only if files are moved while the project keeps no old versions, so few longer listings will fail. |

`diff` and `verify` merge two sorted streams. The local walk lists the folder with the least name next, and hands on all that sorts before the next one. So it holds one folder's own names at most, however many those are.
`verify --local` cannot judge a name that only one side has until the end, since a disk may spell it otherwise. So it drops each file that is the same on both sides, and judges the rest as a whole. Its memory grows with the folders and the differences.

## Figures

A million forged files, a ring of four, development builds, and eight cores of a busy machine. Each is one run, so only the memory and the first line mean much.

| | before | now |
|---|---|---|
| `ls -r` | 3,652 MB, 35 s, first line after 33 s | 72 MB, 24 s, first line after 0.3 s |
| `du` | 1,033 MB, 6.6 s | 86 MB, 6.3 s |
| `diff` with a snapshot | 3,538 MB, 23 s | 84 MB, 25 s |

`ls` ran first, so it read a cold map. `verify` and Python's `walk` were not measured. We had blamed the lister alone, but `ls` took 2.6 GB more than `du`: it also made JSON for each line, even to print text.

With five million, on eight cores that came first and a state in memory, `ls -r` took 58 s and 74 MB, and began after 0.19 s. `du` took 49 s and 85 MB. No code had changed: the run in which neither ended in 100 s had shared its cores and its disk with five other clusters.

## Next

- `du` without `-s` keeps a sum for each folder directly below.
- Each part is fetched only once the last has been used. Fetching one ahead would hide the round trips.
