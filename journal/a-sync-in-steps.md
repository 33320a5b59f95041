# A sync in steps

**Decided:** if either side has over 30,000 names, `sync` reads both in the order of their names, and queues those that differ in a file. It then plans and applies 10,000 at a time, oldest first.
**Status:** holds between a disk and Keel. It ends [SZ1](bugs/SZ1.md). **Code:** `sync/src/pair/steps/`, `sync/src/pair/record/index.rs`.

## The problem

A first sync held both listings, a plan, a job and a line of output for each file: 3.6 GB for a million.

## The options

All but the last were weighed by reasoning.

| option | why not |
|---|---|
| Copy each run of names as it is listed | `done` sorts before `out`. |
| Download in that order into a hidden folder, and rename it | It serves no upload and no folder that exists, and shows nothing for an hour. |
| A second judge that works on streams | Each rule of `judge.rs` and `plan.rs` would be written twice. |
| Sort the queue on disk | It saves 80 MB at five million. Worth it from about ten. |
| **Sift, queue, and give each step to the usual planner** | Built. |

The sifting only drops what the record vouches for on both sides. It judges nothing, so each conflict is still found by the one judge. The record keeps its format: a table from each name's hash to its offset serves the lookups.

What a step cannot know is settled before the first, or left to a last plan:

| | |
|---|---|
| a doubt | The sifting counts an upper bound of what would be undone. If that may be most, the whole folder is planned as before. |
| a file and a folder of one name, or two names that the disk confuses | The same. |
| a database and its logs | They are one item. A log sorts soon after its database, so a short stack finds it. |
| deletes, and files that have just changed | The steps leave a bookmark, and [the shortcut](a-sync-with-little-to-do.md) plans these, at [one moment](one-moment.md). |
| an error | One that holds others back ends the steps, and earlier steps stand. Any other is found again by the last plan, and reported once. |

The first step is the short one, so that the newest changes go together. That was also meant to keep two changes together in a folder whose files must all be read, and [did not](bugs/TL3.md). So such files are now compared before any step.
The last plan takes the queue over only if no step has changed anything. At first it always took the newest 10,000, and then needed 355 MB, since the shortcut looks up five names for each.

## Figures

Forged files, a ring of four, development builds, and eight cores of a busy machine. The disk was XFS in memory, so its syncs cost little. Each is one run.

| a million files | memory | time |
|---|---|---|
| download, before | 3.6 GB, by [an earlier run](long-listings.md) | |
| in steps | 258 MB | 169 s |
| and with smaller jobs, and no line of output for each file | 193 MB | 131 s |
| upload, stopped after 287,000 | 200 MB | 60 s |

A download of five million took 169 MB while it sifted, which was about two minutes. It was stopped at 190 s and 450,000 files, for want of room on the test's disk, and had then taken 250 MB. So it has not been run to its end, which would take about a quarter of an hour.

The client's main thread is the limit, at about 8,000 files a second. In a profile before the third row, 27% of it copied the jobs' futures, 5% made lines that a summary then dropped, and 16% renamed files. Boxing each job's rare branches and skipping those lines were not timed apart.

As a check, the tests of `sync` were run once with steps of two names. 122 passed. One failed because it keeps the file of notes open across a sync, and a step replaces that file. Nine had not ended after seven minutes, most of them with thousands of files.

## What is left

These still hold whole listings (SZ1a): a dry run, a watch, a sync within Keel or by someone who may only add, the two cases above, and a last plan of over 20,000 names. On tmpfs or an overlay no stamp is trusted, so any last plan is such a one.
So does `cp -r`. One local folder's own names are held together, and so are about 100 bytes for each folder.

To go faster, a download must rename on another thread than it verifies on, and sync a step's drafts with one call.
