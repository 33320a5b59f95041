# A manual by reader

**Decided:** the manual has six parts, each page serves one reader, and CI pastes its commands into demos. A bug's id never begins with a rule's letter.
This holds. The tests are `xtask/tests/manual/` and `xtask/src/manual/`.

## The problem

There were 30 pages in one folder, with 76,000 words. The page on operations began with installing, and also held the rules of quotas, which users need. The page on the command was a list of 21 promises, with no way in.
The guarantees were half for someone choosing a store, and half a list of planted bugs. CI ran the tutorial and parts of two other pages.

## Running the blocks

| option | for | against |
|---|---|---|
| one demo for all pages | one start | Pages share names such as `results`, and the tutorial kills a site. A page that works only after another is what a reader trips over. |
| a demo for each page, on the machine's own network and disk | simple | `keel s3` takes port 9000, and `keel status` exits with 8 on a disk that is 85% full. Ours was at 79%. |
| **a demo for each page, in namespaces and on a tmpfs** | Fixed ports work, the disk is empty, and every process and mount ends with the page. | It needs namespaces and FUSE, so the check runs it only as root. |

There is no hidden set-up: what a block needs, the page must make. That changed the examples of five pages, which had named folders that a demo lacks, or a week that it had not lived.
The first run found one more: the page on publishing began with a `diff` of a folder that did not exist yet.

A wrong turn: we first added `--yes` to the runbook, so that a script could run it. But an operator who pastes `recover --yes` in a disaster never sees *SAVES MAY BE LOST* in time. The test now answers at a terminal.

Blocks that need root, a package or a second machine are marked and not run. They are nearly all about installing, so the page on setting up gained a rehearsal of the same steps in folders, which is run.
Every command and option that any page names is also looked up in `--help`. The runbook's drill takes one to two minutes, so it is among the long checks.

The 21 pages take 158 s of processor time. On a machine with a load of over 200, one run in three had two pages fail, with reads that found no quorum. In the next run the scheduler's own counts showed
the suite's 51 to 68 processes getting 0.4 to 1.3 cores in all. So it reserves two cores for each demo, as the other tests of clusters do. At a load of about 60 it took 19 s.

## Bugs and rules

Forty-five ids named both a bug and a rule, and new bugs took R11 and up, beside the rules R1 to R4.

| option | against |
|---|---|
| renumber the rules | The code, the models and the planted bugs cite them throughout. |
| give all bugs new numbers | A commit message's id would lead nowhere. |
| always write "bug" or "rule" first | They would still share ids, and a search finds both. |
| **put a K before each bug's id that begins with a rule's letter** | 160 files of the journal change their names. |

Of the ids in the journal's text, about 50 could have meant either, and a model read each.

## What was false

A model compared the manual's numbers with the constants of 17 crates, and its names with the source.

- A file in a mount could have 5 TiB. Keel's limit is 4.
- An owner with many keys got many shares of a ring. Shares go by sponsor.
- `pbft/` had all of safety. Restarts and epochs are elsewhere.
- The simulator ran "the code that ships". It does not run the client's calls of several requests, or the job that carries changes between rings.
- `keel sync` ran only when you ran it, and a job had to copy its files. Both predate the watcher and the mount.

Figures of the gateway and of rclone went, since they were of a development build at a load average of 85 to 205. They are in `docs/s3.md` of 2972340d.

## A limit on words

The manual had grown to 66,100 words, against a limit of 65,000. A model took out 1,600, nearly all by tightening sentences. The protocol's reasons and pacing that no argument of safety uses went to [its journal](writing-the-protocol-down.md#reasons-that-are-not-about-safety).

Three more reasons left the manual. Chunks are encrypted deterministically so that resuming, and sending only changed chunks, work as in a plain project. A listing shows a private version that does not open so that it can be deleted. A missing snapshot is 410 because tools take 404 for a file that was never written.
