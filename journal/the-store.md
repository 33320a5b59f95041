# The store

**Decided:** the vote log notes how far it is synced, to tell a torn write from damage, and content is kept in pack files.
**Status:** those two hold. Syncing content beside the log is superseded by [one file for a vote](one-file-for-a-vote.md), and nodes in fjall by [the map on disk](the-map-on-disk.md). **Code:** `store/src/log/`, `store/src/chunks/`.

A save waits for two syncs on each of 2f+1 members, and at peak a primary takes in about 30 MB of content a
second. In the lab eight primaries share one disk of about 500 MB/s.

## Content is written once, and synced beside the log

*Since replaced: see [One file for a vote](one-file-for-a-vote.md).*

Putting content in the vote log would make a commit one sync, and then every byte would be written again when
the log is dropped. Eight primaries would need 480 MB/s. Keeping it in fjall had measured 2 to 4.4 times the
bytes. So content goes to packs, which are never rewritten, and a second thread syncs the pack while the first
syncs the log. We did not build the other two.

Two syncs at once can finish in either order, so a record might survive a power cut that its content did not.
Each group of the log therefore lists its chunks, and recovery cuts a last group whose chunks are missing.

## Telling a torn tail from damage

Cutting a damaged group that had been synced makes a member forget a vote, and so makes it a liar. Checksums
cannot tell that from a torn write. After each sync we write how far the log is synced into the segment's
header, and let the next sync carry it to the disk. Anything unreadable before that point is amnesia.

What remains: if the power fails, and the very last synced group also rots, it passes as torn. The roll call at
the next start is the defence then, as for an old disk. And we trust a disk to write one sector whole.

Old segments are reused, since overwriting syncs faster than appending. We do not fill new ones with zeros
first: 1,000 idle servers would each write megabytes at their start.

A property test stops the log after any number of changes, stops its recovery too, and reverts any unsynced
sectors and names. It found nothing, and the simulator runs the same code under every storm.

## Checkpoints made votes wait

This section and the next are about nodes kept in fjall. They have [files of their own](the-map-on-disk.md) now.

`cargo run --release -p keel-store --example peak -- 8` gives eight stores on one disk the work of peak load:
500 syncs and 4,500 saves of 7 kB a second each, and a checkpoint every 5 s, all at the same moment. The disk
and the cores were shared with heavy builds and test clusters, so the runs differ widely. All are here.

| how a checkpoint's nodes are written | sync waits: median | p99 | p99.9 | written in 30 s |
|---|---|---|---|---|
| in batches, through fjall's journal (b826aed) | 1.5, 1.6, 1.8 ms | 84, 66, 82 ms | 130, 113, 156 ms | 12.5 GB |
| straight to its files, in pieces, with rests (e919464) | 1.8, 2.2, 3.2 ms | 9, 97, 29 ms | 19, 254, 71 ms | 12.0 GB |

The first syncs a whole checkpoint at once, and a vote's sync queues behind it. We kept the second, which won
two pairs of runs out of three. That is weak evidence, and it should be measured again on a quiet disk. We had
expected it to write much less, by skipping the journal, and it saved 4%. The price is a slower checkpoint:
1 to 3 s for 12 MB of nodes on that disk.

One store alone had a median of 0.9 ms and a p99 of 15 ms, the first way. With 200 MB/s of uploads beside it,
the second way, it had 3.0 and 34 ms. Separate packs keep an upload out of a vote's sync, but not off its disk.

## Space and memory

We checkpointed a ring of 100,000 files 120 times, with 4,000 saves between, and no grace for old nodes. Of
1.4 GB of nodes, 250 MB were on disk at the end, and memory stayed at 122 MB from the 60th on, with a
secondary's settings. The disk took three bytes for each byte of nodes. Rewriting fjall's value files only when
70% is dead, instead of 25%, took that from 2.3 to 2.1 over the first 46 checkpoints, for the same space.

A new secondary's store opens in 30 to 80 ms, with 3 threads and 5 MB. Reopening took 0.1 to 1.1 s.

## Damage

A first draft set the whole index aside after any read error. If each member of a ring had one bad block, all
would have dropped their states at the next start. Now a bad entry is only missing, and is written again. The
index is set aside if it cannot be opened, or if it stopped the server and then fails a full read.

Rebuilding the index reads every pack, so that one start takes time in proportion to the data.
