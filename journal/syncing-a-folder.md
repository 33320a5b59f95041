# Syncing a folder

**Decided.** `sync` keeps a record of what its two folders held when they last agreed, and changes only what still matches that record.
Permissions and times are S3 user metadata, a link is a file that holds its target, and every folder has a marker. A download
reaches each path through open folders and follows no link. The code is in `crates/cli/src/commands/user`: the rules are in
`sync/judge.rs`, the record is in `sync/record.rs`, and the rest is in `folder/`. [docs/use/sync.md](../docs/use/sync.md) has the promises.
**Status:** the record and the way of writing hold, and the code is now in `crates/sync`. Times no longer decide ([KE3](bugs/KE3.md)). What a sync replaces is [never a last copy](never-a-last-copy.md), and a download makes [no outward link of another author's](links-that-leave-the-folder.md).

## The problem

Four short scripts showed it. A sync replaced a colleague's save with an older copy, and a local edit with the version that it was
made from, and exited 0. It kept old bytes when a new version had the same size and time. `verify --local` said "byte for byte"
of a git repository that failed `git fsck` when it came back, because git needs its empty folders. And one name that was not UTF-8
stopped a whole sync, even when it was excluded.

The first two have one cause. Two folders that differ do not tell which one changed, and the old sync guessed.

## Knowing which side changed

The options were weighed by reasoning, and only the last was built.

| option | why not |
|---|---|
| The newer time wins | If both sides changed, one is lost. Archives and reproducible builds set old times. It remains the rule for a file that no sync has copied, where nothing better is known. |
| A record in Keel | A reader cannot write one, and any writer could forge it. |
| A record in the folder | The folder may be read-only, and a copy of it would carry a record that is false of the copy. |
| A record in the profile | Chosen. One file for each pair of folders, under a lock, for both directions. |

The record holds content hashes, not version numbers. A colleague who saves a change and then restores the old bytes has left nothing
to destroy, and one rule serves the disk and Keel. Version numbers guard the moment of the write, as the ring's condition. The old
version is never fetched, since it may have expired: a local file is hashed as an upload would hash it.

A file is not read while its inode, size, modification time and change time are as recorded. The change time is what the old sync lacked: no
program can set it back. A stamp that was taken within 2 s of a change is not recorded, since a second write in the same tick of a coarse
clock would not move it.

**The record may lag, but must never lead.** If it lags, the next sync finds equal bytes, or reports a conflict that was none. If
it leads, as when a power cut undoes a rename that the record already lists, a sync in the other direction takes the old file for
an edit and uploads it. Syncing the folder after each rename would double a download's syncs. So the record is written once a second,
after the folders that changed have been synced. No test cuts the power here. Writing each intention ahead would remove the false
conflicts after a kill, at the price of a second kind of entry; it was not built.

Two cases had no obvious answer:

- **A name that has gone from the destination.** In Keel a delete is a version that someone saved, so it is a conflict. A missing local file
  holds no work and may have been purged from a scratch disk, so it is fetched again. A folder that has gone whole is filled afresh.
- **A file that only the destination has, under `--delete`.** The source has no file to compare times with. The source's newest
  file is no guide either: my edit at 11:00 would condemn the file that a colleague added at 10:00. So what no sync has copied is
  new. Only a first sync deletes such a file, and only if it is older than the source's *oldest*. We began with the newest there, which
  made that very mistake for a folder that had gone up by `cp -r`.

## What a folder is in Keel

Markers for empty folders alone would lose the permissions of a private folder with files in it, so every folder has one. That costs
one small save for each folder, and means that a folder outlives its last file, as on a disk. A manifest for the whole folder would have
made every two writers conflict.

The labels are `x-amz-meta-mode` and `x-amz-meta-mtime`, and not names of our own, so that the gateway needs no code for them and an S3 copy
of a link is still a link. That was checked by hand with the `aws` command.

## Links

A Python environment needs its link to `/usr/bin/python3`, so links that lead outside cannot be refused. The defence is in the writing:
`folder/path.rs` opens each folder on the way with `O_NOFOLLOW`, and every change is relative to the last. Checking a path and
then using it, as before, leaves a gap in which another download can put a link.

Reading the old code with hostile links in mind showed three more ways out, each now in
`no_link_lets_a_download_write_or_delete_outside_its_folder`:

- `cp` followed a link that the user named as the destination. Once downloads make links, the first run of a command could plant one, and the second write through it.
- `cp FILE x` copied into `x` if that was a link to a folder, which could be planted likewise.
- The hidden file of a download was opened through a symbolic or a hard link of its name.

## What the model found

`tests/cluster/sync_model.rs` has two people edit and sync one folder at random, at the same time, and checks that no edit vanishes.
Our wrong guess was that replacing files and folders in the right order keeps Keel from holding both `a` and `a/c`. The model's first seed
broke that in its fourth round: two writers each saved one of them, each on a condition that held. Every later download then failed with
"it is a folder". The ring has no rule across paths, and S3 allows both. So a sync now copies one and reports the other as a conflict, and
`verify --local` fails. After that, 40 seeds of 25 rounds passed. The suite runs three.

## A rename with a condition

A file system has no conditional rename, so a write between the last check and the rename used to be lost. `folder/expect.rs` now swaps
the new file with the old (`RENAME_EXCHANGE`), looks at the old one again, and swaps back if its inode, size or modification time
has moved. A delete moves the file aside in the same way, and a new file takes its name with `RENAME_NOREPLACE`. The old file goes to a name
of its own, since under the draft's name another download would open it. Moving the old file away first and the new one in afterwards would
work on NFS too, but readers would find no file in between, and a kill would leave none.

## One profile on several machines

Compute nodes share a home folder, and each has its own `/scratch`. With one record for that path, a node with an older copy takes Keel's file
for its own last upload, and replaces it. So a folder on a local kind of file system is known by the machine's id too. The id is left out
on any other kind, where the nodes do see one folder. The folder's inode would not serve: a build that removes and remakes its output
would lose its record each time. Nor would the host name, which changes on laptops. This is tested on one machine, with made-up ids.

## A missing folder is not a missing project

A profile remembers which project a name means. If that project has been removed and another has taken its name, the client says so once and
retries nothing. `sync` took that "not found" for a folder that it had yet to make, and uploaded to the new project, which may be a stranger's.
It now stops with that error.

## Still open

- A program that has the old file open loses what it writes after the swap. So does one that writes both just before the swap and
  just before the swap back. On NFS, only the first check guards the file.
- A large file that was joined from S3 parts has another hash than an upload of its bytes. If its local copy is touched, and Keel then has a
  new version, the sync reports a conflict that is none.
- A folder that is replaced by an older copy of itself looks like an edit, so a sync takes Keel back to that copy. The newer versions stay in the history.
- On a first sync, a file with the same bytes takes the source's permissions, even if its own are newer. A `chmod` moves no modification time.
- Records are never removed from the profile. One of 10,000 files took 1.3 MB, and up to 3.1 MB before it was rewritten.
