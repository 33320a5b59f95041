# Guards

**Decided:** the ring checks what an update used to read first. An update may have guards on other paths (rule X7), and the library's saves, moves and publications refuse to give a file and a folder one name (X8), even between rings (X9). A call makes one fresh round. The kernel keeps a folder's name for 0.1 s.
**Status:** holds. A mount's saves are exempt from X8: see [Next](#next). Its locks have since become [leases](leases.md).
**Code:** `proof/src/files/provided.rs`, `execution/src/provided.rs`, `client/src/handle/tree.rs`, `mount/src/volume/{rename/guarded,kept_names}.rs`.

## The problem

The last round's fixes each added a fresh read before an update. `keel cp FILE` went from 1.7 round trips to 2.6, and a mount's rename from 1.5 to 5.8. A read cannot close a race, either: two sites made a file and a folder of one name 8 times of 8 ([RT2](bugs/RT2.md)).

## Options

These were weighed by reading, and only the chosen ones were built.

| question | options | chosen |
|---|---|---|
| How a save says "no clash" | A guard for each folder above; a rule for every `Op::Save`; a flag that the ring expands | The flag. Guards would double a move's bytes, and cost a lookup each. A rule for every save leaves no way to replace a folder by a file before deleting it, which `sync` and `restore` do so that a failed copy loses nothing. |
| Who sets it | Each caller; `User::sign` | `sign`, for every user that the library makes. So no interface can forget it. S3's calls are other operations, and never get it. |
| A guard on another ring's path | Ask that ring first; refuse | Refuse. An answer from another ring is old when it arrives, so the guard would only seem to hold. |
| A name that a boundary cuts | Read the other ring; give the name to the folder for good; reserve it for a minute; stamps | Stamps. The read keeps the race. The second refuses the file `a` for ever because a ring begins at `a.txt`. The third makes an honest save wait for a minute. |
| What a stamp covers | One name; the project's part of the ring | The part. It is one entry, which never grows. Clearings are rare, so a needless retry is too. |
| A pair that S3 has made | Refuse its copy; keep it | Keep it, or a bucket's backup would lack a file. `User::keeping_pairs` exempts just the names that both kinds have in the change itself. |

**Cheap to execute.** The ring seeks the last path before `PATH0`, which is in the leaf that the save changes. If that is below `PATH/`, there is a clash. If it is in the same folder, every folder above exists, and nothing more is read. Only the first file of a folder looks for files above it.

**Stamps cost** two more updates, so 4.5 round trips in all. Only two saves pay that: a new file whose own name a boundary cuts, and a ring's first file in a folder that begins in another ring.

## What each interface does now

- **`cp`** asks its nearest server whether the destination is a folder. It confirms a yes by a fresh read, and lets the ring check a no. `cp -r` into what seems a new folder saves each file on condition that it is absent, and so need not read what the project keeps. After a wrong guess the command plans again, with fresh reads, and leaves out what it has saved. If it then needs consent and has none, those new files stay. A named pipe cannot be read twice, so it never guesses.
- **The site** takes the nearest server's word that a path has never had a file. The save is on condition of that.
- **`publish`** lists at its own site, since the certificate that began the publication has raised the floor.
- **Plans** still read, since they must refuse before the first step. That is in their one round, and so is the project's ledger now.
- **Python** runs each call of many reads under `Keel::for_one_call`. `Project::stat` does so by itself.
- **A mount's rename** is one move, on the guard that its file has no lease. If the file has just been closed, the move names the save (X6) and leaves right behind it. A private project's move cannot, since its tag is made from the stored version. After a refusal, and where the leases are in another ring, the rename takes leases as before.

## Folders' names in the kernel

With `default_permissions` each part of a path cost a lookup and a `getattr`. The kernel cannot tell that `getattr` from a program's `stat`, which must be fresh ([MT3](bugs/MT3.md)). So the mount now checks modes itself. That is 30 lines, since only its owner can reach it, and she may always read and search. **`--allow-other` must pass `default_permissions` again.**

Each call that begins at a folder checks the whole way there, in memory, and answers `ESTALE` if a name has passed on. Two things nearly went wrong:

- The judge of other users' links followed the kernel's lookups one by one, and a kept name would have ended its watch. It now passes folders as the kernel does.
- The kernel refuses to open or unlink a folder's name without asking. So for as long as it keeps the name, a file that has replaced the folder gives `EISDIR`. That is why the time is 0.1 s, and not the 0.9 s that the study proposed. A busy path is still looked up only ten times a second.

## Figures

These are waits divided by 200 ms, with all sites 200 ms apart. Each is the least of up to three in one run, on a machine with five times as many busy threads as cores. There a bare save, whose floor is 1.5, took 1.6 to 1.7. Two runs under more load were slower by 0.1 to 0.8 an act, and gave 42 for `rsync` and up to 19 for `git commit`.

| act | 569b872d | now, busy | target |
|---|---|---|---|
| a small save by `cp`; in the site; `cp -r` of ten | 2.6; 2.6; 3.7 | 1.78; 1.64; 1.88 | 1.8 |
| 1 MB by `cp`; the site; a mount; Python | 3.7; 3.7; 2.7; 2.6 | 2.96; 2.81; 2.80; 2.78 | 2.8 |
| a mount's rename of a file; of a folder | 5.8; 9.3 | 1.60; 2.67 | 1.8; 2.8 |
| an editor's save; `git commit`; `rsync` of ten | 8.9; 20; 91 | 5.0; 13.9; 36.9 | 4.7; 10; 35 |
| Python's `mv`; `copy`; `put`; `exists` | 6.6; 5.6; 3.6; 2.0 | 2.63; 2.67; 2.62; 1.02 | 2.7; 2.7; 2.7; 1.1 |
| `publish` of ten | 6.8 | 5.0 | 4.5 |

An editor's save and `publish` are three updates each, so what is over 4.5 is the machine's. The move that leaves behind its save took `sed -i` from 5.6 to 3.4 by itself. **`git commit` is a real miss.** It was not traced. The likely cause is that it makes folders for its objects, and a move cannot follow a folder's save, which has no place in the order.

Whole jobs in a mount, at real distances, one run each. The earlier figures are from another day's machine, so trust the mount's `read` calls more than the seconds.

| job | 00a1d654 | 569b872d | now |
|---|---|---|---|
| a loader reads 2,000 files | 0.4 s, 8,100 | 1.1 s, 30,300 | 0.6 s, 12,300 |
| `diff -r` of them | 0.3 s, 6,100 | 1.6 s, 48,500 | 0.2 s, 12,200 |
| `python -m venv` | 11 s, 20,400 | 30 s, 222,600 | 15 s, 30,100 |
| `git commit` of 10 | 2.5 s | 6.1 s | 3.5 s |
| `rsync` of 100 | 44 s | 88 s | 33 s |

The calls that remain over 00a1d654's are lookups of files, which MT3 needs. What X8 costs a ring was not measured: `block_cost` has `--any-names` for that. The lab's load still saves without X8, and should call `keeping_a_tree`.

**A wrong guess.** At first `cp -r` began again from the start after a conflict, and so saved some files twice. The model of the commands found that.

## Next

**A mount's saves** still may make a pair, and report it (`namesakes.rs`). Its program has been told that the file is written, so a refusal needs somewhere to put the bytes. A file that meets a folder can become a conflict's copy. A folder that meets a file needs one for the whole folder, with its open files. Build that, drop `with_any_names` from `Exact::new`, and delete `namesakes.rs`.

**S3's upload of one part** is three calls that each wait for a certificate, so 4.5 is its floor. To reach 3.3, `CreateMultipartUpload` must answer without the ring: the id would be a signed `BeginUpload`, and the first part would follow it by X6. A denial would then show only at the first part, and `ListMultipartUploads` at another gateway could lack the upload.

The model of S3 lists uploads at three gateways, and P75 says that an upload outlives its gateway, so that was not built.

**`publish`** is now two updates in turn. From ruleset 3 a publication sees what was staged in its own block, so its last request leaves right behind the stagings. It names their count, so one that comes too early is only refused, and is sent again.

**What is left in a mount is one update for each call that must be atomic across sites,** as `strace -T` shows, each at 1.53. An editor's save is three, so its floor is 4.5. `git commit` is six: four lock files and two renames, and two more for each object whose folder exists. `rsync` of ten is 21. The wrong guess above was Git's folders, which now cost nothing.
Fewer would need a lease of the folder, which every other site's create would have to recall.

Later figures, with an optimised build on eight cores of a busy machine. Only `publish` lost a round trip, from 4.75. The others' margins come from the build and the quieter cores.

| act | temporary folder in memory | on the busy disk | floor | target |
|---|---|---|---|---|
| `publish` of ten | 3.25 | 3.31 | 3.0 | 4.5 |
| `cp` of 1 MB | 2.71 | 2.80 | 2.5 | 2.8 |
| an editor's save | 4.62 | 4.77 | 4.5 | 4.7 |
| `git commit` | 9.63 | 9.89 | 9.0 | 10 |
| `rsync` of ten | 33.8 | 34.4 | 31.5 | 35 |
| S3's one small part | 4.65 | 4.74 | 4.5 | 3.3 |

`bulk.sh` ran twice so, in memory. In seconds, with 00a1d654's from another machine in brackets: the loader 0.3 (0.4), `diff` 0.1 (0.3), `venv` 8.4 (11.1), its import 0.9 (1.1), a first commit 0.5 (0.5), `git status` 0.4 (0.5), a commit of one 0.9 and 1.6 (1.6), of ten 1.6 (2.5), `rsync` 29 (44), `tar` 14.8 (15.6), and `keel sync` 0.6 (0.5).
A commit's time depends on how many of its objects' folders exist, which is chance: two runs of a development build took 2.7 and 2.8 for ten.

## Beside the protocol's rules

The protocol leaves out these reasons and details, which still hold.

- **X8.** An update may exempt names from keeping to a tree, so that a copy keeps a pair from S3 and makes no other.
