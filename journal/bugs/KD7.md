# KD7: behind a slow link, the client's own retries made copies fail

**State:** fixed

## How it showed

`keel cp -r` of 100 files of 500 kB at 30 Mbit/s sent 225 MB, saved 36 files, and blamed the servers. Downloads failed likewise, and one file of 20 MB could not be read at 5 Mbit/s. [KE14](KE14.md) is the same bug.

## Cause

A command put 32 MiB in flight whatever the link, and each file's timers ran as if it were alone on a fast one. A late file of one chunk was sent again to every member, in every round.

## Fix

- **A chunk is late only once it cannot still be on its way** (`client/src/core/content/transit.rs`). The client counts all its chunks in each direction, and allows them 4 Mbit/s, for at most 5 s
  after an earlier chunk last arrived. No server gets more than its share of the timeout, so a liar cannot use that to hold a request to its end.
- **One copy at a time.** A late file of one chunk goes to one new entry member in each round, and to none in the second round if the first copy arrived.
- **A batch starts with 512 KiB in flight** (`cli/src/commands/user/pace.rs`), and widens while files take under 1.5 s. A file's timeouts, and its request's lifetime, begin only when it starts.
- **A transfer starts with 2 MiB,** and not 8. A client's transfers divide that among them.

We did not queue operations in the core with their clocks stopped. A signed request would expire there, and a timeout would no longer bound a call. Nor do we measure the link's rate, which a slow liar could lower without limit.

| the scripts of KD7 and KE14 | before | after |
|---|---|---|
| 50 MB up at 30 Mbit/s | failed, 225 MB sent | 20 s, 51 MB |
| 50 MB down at 20 Mbit/s | failed, 137 MB | 27 s, 50 MB |
| one file of 20 MB down at 5 Mbit/s | failed | 36 s, 20 MB |
| `sync` of 135 MB at 50 Mbit/s | failed, 452 MB | 35 s, 143 MB |

Folders of files of 100 bytes, 60 kB, 900 kB and several MB were then copied both ways at 5, 30 and 100 Mbit/s, once each. All 24 copies finished. Every download, and every upload of files over 64 KiB,
moved its bytes about once. Smaller saves did not: see [KD7a](KD7a.md).

## Cost

None of this was timed on a fast link. By arithmetic:

- A large file takes two more round trips to reach its old first window, and a batch six.
- A silent server costs a chunk of 1 MiB about 2 s, where it cost 0.5 to 0.8 s. Faulty entry members are passed one in each round.
- A slow server looks like a slow link. It can hold a transfer to 4 Mbit/s without being left, where a download's limit was 16. That adds to [K45](K45.md).
- If every file takes over 1.5 s for some other reason, a batch narrows to one large file, or 64 small ones.

[KD7a](KD7a.md) is what remains.

## Tests

`slow_links` in `client/tests/core`, in simulated time at 5, 30 and 100 Mbit/s, and the tests in `pace.rs` and `window.rs`.
Planted: `upload-repeats-a-queued-chunk`, `download-repeats-a-queued-chunk`, `moving-queue-is-not-waited-for`, `batch-ignores-the-link`.
