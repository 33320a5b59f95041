# The mount

**Decided:** `keel mount` writes each change to a local journal that is only appended to, and sends it later on the condition of an exact version. Another's save makes a new inode.
Freshness is proved by a round every 250 ms, and the change feed says which names to read again. This holds, but the kernel now caches only folders' names, [for a moment](guards.md), and `fsync` syncs the log ([MT15](bugs/MT15.md)). The code is in `mount/`, and `keel/src/project/exact.rs`.

## The problem

`rclone mount` failed 14 of 19 ordinary checks. `fsync` did not save, and of two sites' appends one was lost with no word. A loader read 42 files a second.
A save takes at least 136 ms from Hamburg, so a `close` that waited would allow 7 files a second.

## Where pending bytes live

Only the chosen design was built. The others were weighed on paper.

| option | against it |
|---|---|
| a staging file for each changed file | An upload reads while the program overwrites, so it needs a copy or must stop the writer. After a power cut, nothing tells a hole from lost bytes. |
| one log with the bytes in it | It is replayed in order, so one slow file keeps every later byte on the disk. |
| an embedded database | Large writes go through a tree, and each commit syncs or may be lost in a kill. |
| **a small log of events, and segments of bytes** | Overwritten bytes take room until no file names their segment. |

A file is a map of extents over its saved version. Bytes never change in a segment, so a copy of the map is a fixed state to upload. Nothing is synced locally, since `fsync` goes to Keel.
Each extent has the states of its segment's running checksum at its ends. So neighbours join for nothing, and recovery can go back to the last state that is whole.

## Lost answers

A save may apply up to a minute after its mount was killed. Asking for its outcome by ticket takes that minute if it was never sent. So each save has a label with its change's token and revision,
and a conflict first looks for that label in the history.

`Condition::Absent` is wrong for a new file. It holds again after a delete, so a lost attempt could bring a removed file back. Each save names an exact number instead, which costs one nearby read.
A file that is removed while a save is in doubt is first saved empty, to use that number up.

After a power cut the log may be older than a save that `fsync` confirmed. The label's revision shows that too.

## The kernel's cache

Invalidating pages under an open file would let one `read` mix two versions, and a write on top would save the mixture. With a new inode for each version, no page is ever invalidated. The cost is that `tail -f` does not follow.
The kernel's write-back cache is off: it would keep a log's lines for 30 s, and lose them in a kill.

## New folders

`tar` creates each file with `O_EXCL`. That may be decided locally only while no other site can know of the folder, and the first save in it ends that. A fixed delay would drop a long `tar` to 7 files a second.
"Until it is quiet" would never save an instrument's folder. So each new name extends the hold by 150 ms, about what it saves, up to 2 s ahead and a minute in all. One flat folder that takes over a minute still falls to the slow rate.
Another site may be making the same folder, so the first such create now [claims it](claiming-a-new-folder.md).

## Figures

`keel-lab up --site hamburg -- lab/mount.sh`, with the development build, on 32 shared cores at loads of 17 to 280. Each figure is one run, so trust only large ratios. Times include unmounting.

| change | job | before | after |
|---|---|---|---|
| fetch ahead by the order of names | `tar d` of 10,000 files | | 20, 24 s |
| fetch 4 neighbours for each read, in any order | the same | 20, 24 s | 5.1, 5.7, 6.6 s |
| up to 64 neighbours, 512 at once | 20,000 files at random, in Tokyo with a cold site | 30.5 s | 13.0, 13.1 s |
| the same | at home | 5.1 s | 3.8, 3.8, 4.1, 4.3 s |
| the same | `diff -r` at home | 4.1 s | 6.4, 6.5, 7.1, 7.6 s |
| upload while a file is written | 1 GiB, against `keel cp` | 14.3 against 9.5 s | 5.6 against 6.2, 8.3 against 7.2, 13.1 against 7.5 s |
| 1, 2 or 4 threads for FUSE | `tar x`, without unmounting | | 6.3, 5.7, 7.2 s: no clear gain |

With no prefetch the loader at home took 11.2 s. The wider prefetch seems to cost a reader in order, and why is not known. It was kept for the far sites.

`tar x` of 10,000 files took 7.7 to 15.2 s in eight runs, and 25.5 s in a ninth. `rm -r` took 1.8 to 4.4 s in five, and 11.4 s in a sixth. The slow runs came while the machine's load was rising past 100, and their cause was not traced.
A large read took 1.35 to 1.45 times as long as `keel cat` in four runs, and 2.9 times in a fifth. The likely limit is the kernel's read-ahead of 128 KiB, which only root can raise.
In a folder that is already saved, `cp` takes 160 ms for each new file, and `rsync` 490 ms. An `fsync` takes 160 ms.

The feed's gain is a count: after a save elsewhere, listing a known folder of 500 names takes no read. Before, any update in the ring ended all that was cached.

## Wrong guesses

- That programs read a folder in the order of its names. `tar` reads in its archive's order, and a loader at random.
- That a file which the mount's own rename replaces can be treated as one that a colleague has replaced. A write through its old descriptor then made a conflict's copy. The model found that with its first seed.
- That `fsx` could run for an hour on a file of 24 MB. Its versions put 41 GB on the servers in five minutes. That file now gets 20,000 operations.
- That one `fsx` process could run for an hour. It ended with `ENOMEM` after 26 minutes. Version 0.3.2 never unmaps what it maps to read, and its mappings grow on tmpfs too. It now runs in rounds.
