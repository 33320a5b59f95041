# A listing answers lookups

**Decided:** in a job, the last listing answers `stat` and `open` for one second, and only while its header is the user's floor.
**Status:** holds. **Code:** `keel/src/just_listed.rs`.

## The problem

[Three of ten reading jobs](python.md) took longer through `keel://` than on one SeaweedFS on loopback. We timed each call that they make.
pyarrow lists 200 files, and then calls `isfile` and `open` for each in turn. Each of those 402 lookups took 0.65 ms, even with all the bytes cached.

| option | verdict |
|---|---|
| fsspec's cache of listings | It could answer with something older than another process of the profile has seen, against P111. |
| keep every lookup's answer | Not built. It saves only `open`, and slows a program that polls one file. |
| a listing answers while its header is the floor (kept) | A server that is at that header could give the same answer, and it would be taken. The profile is still read before each call. |

With no limit of time, a job that asks only about listed files would never raise its floor, and so never see a colleague's save. Hence the second.
On a busy ring, any other read raises the floor and ends the gain. A private project gains nothing, since its listing shows a version that cannot be decrypted, where a lookup fails.

## Figures

Seconds, in three runs of each build in turn, on 16 cores of a machine with no other work. The builds are releases without link-time optimisation. The host took cores away in both second runs.
Plain S3 and `keel run` are from the runs of the later build.

| job | plain S3 | `keel://` before | `keel://` after | S3 under `keel run` |
|---|---|---|---|---|
| pyarrow sums 200 partitions | 0.31, 0.42, 0.36 | 0.57, 0.69, 0.56 | 0.31, 0.40, 0.33 | 0.38, 0.41, 0.39 |
| numpy loads 8 MB | 0.03, 0.03, 0.03 | 0.05, 0.07, 0.05 | 0.05, 0.06, 0.05 | 0.06, 0.14, 0.06 |
| one column of 66 MB | 0.05, 0.08, 0.05 | 0.10, 0.14, 0.09 | 0.10, 0.11, 0.11 | 0.08, 0.09, 0.08 |
| all 18 | 12.9, 15.7, 11.7 | 27.0, 28.8, 26.6 | 26.8, 28.6, 26.6 | 55.8, 60.3, 54.7 |

## Why numpy and the column stay slower

Both are the first read of a file that was just saved, of 8 and 16.5 MB. The secondary has none of it, so each byte crosses two encrypted connections, is checked by both servers and the client, and is written to the cache.
On the same machine such a miss costs 8.2 to 9.1 s of processor for each GB, and SeaweedFS's read 2.1 to 2.3. The secondary alone takes 4.1, which is 33 ms for numpy and 68 ms for the column, over its threads.

- **Page faults were our guess, and are the smaller part.** The column takes 4,700 to 12,500 of them, for the cache's new blocks and Python's buffers. With huge pages for the C library's heap, the median of five went from 73 to 71 ms on a crowded machine. So the package got no allocator of its own.
- **Reading ahead one read sooner gained nothing that we could measure.** It saves one wait for the secondary, of about 5 ms, and stays.
- **Long reads could pass the cache,** as in the gateway. Not built: every second read of such a file would pay for it.
- **A writer could keep its bytes in the cache.** That would win both rows, and help nobody who reads a colleague's file. Not built.
- **What is left** is to read a cold chunk straight from the site's member. That moves load to the primaries, which the secondaries exist to prevent.
