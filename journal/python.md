# Python, and jobs

**Decided:** the package is a thin compiled half under typed Python, and a forked child loads its own copy of that half. `keel run` is fresh once. The client hashes outside its lock.
All of it holds. The code is in `crates/python`, `cli/src/commands/run.rs` and `client/src/core/ahead.rs`.

Every figure here is from a development build on a crowded machine, at Hamburg in `keel-lab up`. Each is one run, and is good only for steering.

## The problem

Eighteen ordinary jobs in pandas, pyarrow, DuckDB, xarray and h5py took 170 s through the S3 gateway, and 17 s on one SeaweedFS on loopback. Each request was fresh, even the 274th range of one file.

## Fork

| option | verdict |
|---|---|
| a new runtime in the child | Not enough: the network crate has global threads too. |
| make each global per-process | Not built. It must be kept true for every dependency, and `parking_lot`'s table of waiters points into the stacks of threads that the child lacks. |
| stop all threads before a fork | Not built. It would end the parent's connections and other threads' calls. |
| load a copy of the library from a `memfd` | Chosen. Every global is new, whatever crates are added. It costs one copy of the library in memory for each child. |

The child must also never drop what it inherited, since it shares the parent's epoll set.

## Awaiting

A call's end rings an `eventfd` that the event loop watches. `pyo3-async-runtimes` was passed over, untried, since its threads take the GIL. A blocking call is polled on the caller's thread, so a cached read crosses no thread.

## The wheel

A console script over the library would give one binary, but `keel demo` and `admin install` start `current_exe`, and each command would pay for Python's start. So a small build backend builds the command, and maturin packs it as data.

## Figures, in seconds

| job | plain S3 | `keel://` in a job | the same, with the early round and hashing ahead |
|---|---|---|---|
| read a CSV, the job's first read | 0.03 | 0.13 | 0.01 |
| read a small Parquet file | 0.02 | 0.01 | 0.01 |
| numpy loads 8 MB | 0.03 | 0.09 | 0.04 |
| one column of 66 MB | 0.12 | 0.14 | 0.23 |
| pyarrow sums 200 partitions | 0.43 | 1.64 | 1.77 |
| DuckDB does | 2.98 | 0.79 | 1.04 |
| xarray opens; loads | 0.04; 2.73 | 0.01; 0.57 | 0.01; 0.45 |
| h5py; again | 1.56; 1.82 | 0.80; 0.05 | 0.65; 0.05 |
| all 18 | 16.0 | 32.9 | 34.4 |

The servers changed between the last two columns too. About 30 s of the total are saves, of which zarr and pyarrow have only a few under way at once.

- **The early round.** A job's first save begins its fresh round, which is all of the gain in the first row. A job that begins with a read still pays one round trip.
- **pyarrow's miss** is taken up below. A first read of a 390 kB file that was just saved took 3 to 260 ms, and a second 1 to 5 ms. So the wait seems to be the secondary's fetch. `open` also brings all of a file of one chunk, where pyarrow wants a part.
- **Named files.** With the lookups made together, `cp` of 200 takes 0.28 to 0.40 s and `cat` 0.23 s. `cp` took 25 s. `mv -r` of 5,000 takes 0.8 to 1.1 s.
- **Hashing ahead,** by `examples/read_rate.rs` with 32 tasks: files of 512 KiB went from 656 to 1,172 MB/s, and of 16 MiB from 1,892 to 4,762 MB/s. The servers' changes are in that too.
  Merkle lookups, attestations, votes and ranges within a chunk are still checked under the lock.

## Closing pyarrow's gap

We had blamed the secondary's first fetch. Timing each call showed that this was only half: a second pass still took 0.9 s. pyarrow opens its 201 files one after another, and asks `isfile` before each.
On fsspec's file system in memory the job takes 0.17 s, which leaves 1.2 ms a file to match plain S3.

| change | the calls that it touches | before | after |
|---|---|---|---|
| fetch the next files of a listing ahead (`keel/src/next_files.rs`) | 201 first opens | 1.08 s | 0.24 s |
| `isfile` on the caller's thread, and not in fsspec's loop | 201 calls | 0.40 s | 0.09 to 0.20 s |
| copy each byte twice, and not five times | reading 17 MB from the cache | 22 ms | 3 ms |
| the same | reading them from the secondary | 52 to 66 ms | 37 to 68 ms |

The whole jobs, as medians of three runs with their ranges. They shared 16 cores, at a load average of over 100.

| job | plain S3 | `keel://` before | `keel://` | S3 under `keel run` |
|---|---|---|---|---|
| a CSV; a small Parquet file | 0.02; 0.02 | 0.01; 0.01 | 0.01; 0.02 | 0.02; 0.02 |
| numpy loads 8 MB | 0.04 (0.03 to 0.05) | 0.06 | 0.08 (0.06 to 0.09) | 0.09 (0.09 to 0.11) |
| one column of 66 MB | 0.06 (0.05 to 0.09) | 0.12 | 0.13 (0.12 to 0.22) | 0.09 (0.09 to 0.20) |
| pyarrow sums 200 partitions | 0.41 (0.36 to 0.53) | 1.95 | 0.62 (0.60 to 0.63) | 0.39 (0.37 to 0.49), from 1.47 |
| DuckDB does | 2.96 | 0.91 | 0.87 | 2.21 |
| xarray opens; loads | 0.04; 2.58 | 0.01; 0.46 | 0.01; 0.68 | 0.04; 2.63 |
| h5py; again | 1.72; 1.61 | 0.81; 0.04 | 0.64; 0.03 | 1.73; 1.93 |
| all 18 | 15.3 (14.8 to 15.8) | 29.3 | 27.7 (27.5 to 27.9) | 57.7 (57.0 to 58.9) |

Three reading jobs are still slower than on plain S3. Fewer copies did nothing for numpy or the column. The column's time is nearly all the client's processor, and we suspect page faults on new buffers, but did not profile it.
xarray's load is slower than in the one earlier run. Its files are too small to be fetched ahead, the servers changed in between, and we did not find the cause.

[A listing answers lookups](a-listing-answers-lookups.md) goes on from here.

## What went wrong

- fsspec's `mv` copies and then removes the source, even if both are one path spelt in two ways. Its `isdir`, `isfile` and `walk` take any error for "absent". Each is replaced.
- A job at a site that was cut off still confirmed its project's name every 2 s, which needs a quorum, and its next read failed. The start now covers the name too.
- One in thirty of the shortest `keel run` commands aborted at exit. A panic at the runtime's shutdown was the wrong guess. A core dump showed aws-lc: after its destructor, a thread's first request for random bytes aborts.
  The command now leaves by `_exit`, and the package parks its threads once Python has ended.
