# Never a last copy

**Decided.** Whatever `sync` replaces or deletes still exists afterwards: as a version in Keel, or in `.keel-kept-UID`. With that in place, `sync` is a plain comparison of the source, the destination and their
last agreed state, and guesses nothing about backups. The code is the crate `sync`: the rules are in `pair/judge.rs`, the stops in `pair/doubt.rs`, and the keeping in `local/expect.rs` and `local/kept.rs`.
**Status:** holds. It replaces the fixes of [KM1](bugs/KM1.md) and [KM2a](bugs/KM2a.md).

## The problem

Scripts against real servers showed five ways to lose a file, each with exit code 0 or a harmless-looking 4.

| case | cause |
|---|---|
| A recovery drops a file's first save, and `sync --delete` then deletes its author's copy. | A name that Keel lacks was taken for a delete. |
| With `--keep-versions 0`, an edited backup replaces a week's work in Keel, and then on the other machine. | "It stays in the history" was assumed, and never checked. |
| A file is renamed in Keel to a name of 300 bytes, and the old name is deleted. | Any error from `stat` counted as a conflict, and conflicts do not hold back deletes. |
| `draft.txt` becomes `Draft.txt`, and a disk that ignores case ends with neither. | One file was both the missing name and the stray one. |
| A disk fails to mount, a job writes its log there, and the folder is emptied in Keel. | The record knew a folder by its path alone. |

Meanwhile the defence against backups refused four of six everyday edits: an undo, a status file that returns to "running", `cp -p` of an older file, and a rebuilt folder. It used times, birth times and a digest of
every content that a name ever had. That taught people `--force`, which also unlinked whatever was in the way.

Both have one cause. Safety rested on guessing what the user meant, and [KM1](bugs/KM1.md) proves that no such guess can be right.

## The options

| option | why not |
|---|---|
| Better guesses | An edited backup and an edit can be the same system calls. |
| Keep every replaced local file, as a trash can does | A folder that is synced daily would grow without end, though Keel has nearly all of those bytes. |
| Have Keel keep what a sync replaced, whatever the retention | It breaks the owner's limit, and lets any writer fill a quota. |
| Keep a local file unless Keel proves that it has the bytes, and refuse to replace in a project without history | Chosen. |

## The rules

1. A file is deleted only if the source in Keel has a version later than the recorded one. The record now has version numbers for that. Our first plan was only "the latest version is a delete". But a file that was deleted, made
   again and then dropped by a recovery has an *old* delete as its latest version. The numbers also catch a dropped *edit*, which would otherwise have been quietly reverted on the disk.
2. A local file is unlinked only after a read of its history shows its content, and a lease shows no writer. The read asks for two versions, and then for one full page.
3. Only the user empties the kept folder. The week's timer and the rule that kept a name's first and last file are gone.
4. Nothing with bytes is replaced or deleted in a project that keeps no old version for 7 days.

`--force` used to mean both "I know of the conflict" and "destroy it". It now means only the first, and `--discard` the second. A forced sync therefore goes through the same swap as any other.

**A hole that we nearly left.** The old file is moved aside under a hidden name, and checked there. That name used to be a draft's, and `sync --delete` removes abandoned drafts. So a kill at that instant left
a last copy for the next sync to remove. Such files now end in `.old`, and the next download keeps them. Swapping straight into the kept folder would have needed no second kind of name, but it needs a writable top
for every replacement, and a rename between folders takes a lock on the whole file system.

## When to stop

The rules make a wrong source harmless, but restoring a whole folder is still a bad morning. Two signs stop a sync.

**Most of the folder would be deleted or dated back.** Half had to pass, since `mv b a` in a folder of two files is everyday work. So the rule is over half, and at least three. Counting a rename as a delete would stop every
`mv` of a folder's one large subfolder, so a file that arrives with the same size and time cancels one delete. That is a guess, but it only decides whether to ask.

**The files were on another disk.** Most-of-the-folder misses a disk of two archives, and a disk that is mounted on a small part of the tree. We weighed three identities:

| identity | why not |
|---|---|
| the top's inode or birth time | A build that removes and remakes its output changes both. |
| `st_dev` | It may change at each boot, on NFS, tmpfs and Btrfs. |
| the type and `f_fsid` from `statfs` | Chosen. It costs two calls for each mounted file system, where the walk used to make one for each folder. |

The id is recorded for each *file*. With one id for the folder, a sync without `--delete` in between would accept the bare mount point, and the next would delete. A missing file is never noted again, so it keeps the id of the
disk that had it. Two NFS or FUSE mounts may have the same id, and then only the first sign is left.

## Disks that ignore case

The obvious rule is "never delete an inode that this run wrote". It was not used: some FUSE drivers make up an inode for each spelling, and it acts only after the first of two files has been written.
Nor can a table say which names a disk confuses. So a generous folding of case, accents and final dots finds candidates in memory, and the disk is asked about only those: by `stat` if one of them is there, and otherwise by making
them in a hidden folder. A pair is named and neither is copied, since a choice between them would be a guess.

A local file that Keel's spelling also leads to is listed under that spelling. We meant to rename it on the disk as well. But the driver that we tested with lists every name in small letters, so the next upward
sync would have "renamed" it back in Keel. As with Git's `core.ignoreCase`, a change of spelling alone is not carried.

## Cost

10,000 files of 2,000 bytes and 200 links in 220 folders, on the demo. The counts are from `strace -f`, one run each. The old program is commit 59e05953.

| sync | file system calls, old | new | more requests |
|---|---|---|---|
| first, up | 258,674 | 248,966 | none |
| first, down | 258,058 | 252,781 | none |
| nothing to do | 23,762 | 13,798 | none |
| 1,000 edits, up | 46,976 | 36,960 | one, for the retention |
| 1,000 edits, down | 76,536 | 66,564 | one a file, beside its fetch: 5.6 MB received became 13.9 |
| 1,000 deletes, up | 23,623 | 12,691 | one |
| 1,000 deletes, down | 58,350 | 48,414 | two a file: 3.4 MB became 11.5 |

The saving is one call for each file: `access` is now skipped for a file whose owner's bit already answers it. Dropping the marks of links saved 4 syncs for each downloaded link.
The downward deletes took 0.7 and 0.9 s, against 2.7 and 3.8 s, on a crowded machine. Their files used to be read one after another, and are now read 64 at a time. No other timing was good enough to compare.
Our first count showed the new program 28% *worse* on a first sync. That was a check of each closed descriptor which Rust's debug builds make, and those calls are left out above.

One listing with the deleted names would replace the first read of a delete. It was not built, since its cost grows with all that a folder has ever deleted, and not with the change.

## Tests

`sync_model` now compares every text that exists before and after each round of syncs, in the folders, the kept files and all of Keel's versions. A new run adds forced syncs, a third writer, erased histories and a project
that keeps none. `sync/last_copy.rs` has a real recovery, and `folders/mounts.rs` real mounts. No real NFS, exFAT or Lustre was tried: NTFS through FUSE, and a library that refuses `flock`, stood in for them.
