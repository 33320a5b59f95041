# A review of the faster signatures, hashes and caches

This review is model-made. It covers the shortcuts that were added after 9ac4fb50 to save processor time. Most of it was done by reading.

## Signatures: only the batch needs our own equation

Both equations had become ours. They were compared, line by line, with `ed25519-zebra` 5.0.0, which 59e05953 used too. The cofactor, the refusal of an s past the order, the acceptance of other encodings of a point, and the hashing of R and A as they were sent are all the same. The weights have 128 bits, and come from a hash of every key, digest and signature, as before. Keys are cached and grouped by their bytes, so two encodings of one point never mix.

Microseconds for each signature, all by different keys. Each is the best of 1,500, taken in turn on a crowded machine, with the dev profile. Our keys were decompressed already, and so was the library's single key.

| Signatures | The library | Ours |
|---|---|---|
| 1 | 18.6 | 19.3 |
| 3 | 17.6 | 13.4 |
| 8 | 15.3 | 10.8 |
| 32 | 15.6 | 11.2 |

**Decided:** the library checks a single signature again. The batch stays ours, since it takes 24 to 29% less time. The library's parsed key hides its point, so this costs a second cache, of 1 MB. One cache of pairs would decompress each new key twice.

## Gathered pushes: only the first reader waited

When a gathered push had to run as a job, the read that started the job was held for it. But the push then no longer counted as gathered, so the next readers of that file got the version before, which might have been replaced 250 ms earlier. A plain read may be that stale, but gathering was meant to make no save readable later.

The push now counts as gathered until it has been executed. `every_reader_of_a_gathered_save_waits_for_its_job` failed before. Holding reads for every push that is in a job was not tried: it would slow servers that never gather.

Fresh reads and bounds on staleness had no test with gathering. They have one now, which passed at once.

## What held

- **Hashes in lanes.** The test of every length now also runs on the portable, SSE2, SSE4.1 and AVX2 routines. NEON was not run.
- **The map.** A slot with no child takes it from its base, which both halves of a split keep. A child that is flushed meanwhile is read from the store.
- **Content that is hashed early.** The hash is private, is neither sent nor cloned, and is dropped by any change to the bytes.
- **Known rights.** A right reads four sections, and a founder one note. Every write to the map passes one of three places, which all watch those. The mark is never cleared, so it outlasts a batch whose hashing is deferred. A stored or copied state starts with no memo, and proofs never use one.
- **Two jobs.** A ring's jobs share a thread and a queue of results, and a replica is never closed. Each result is checked again against its parent, and a draft against its view and epoch. Nothing builds on a handover.
- **Orders in the catalog.** For records outside the layout, the skipped checks always passed. Both ways to find the appointment take the last of the highest generation.
- **The allocator.** The inner allocator sees a class's layout for every block of that class, on any thread. Miri was not run.
