# The order of a mount's saves

**Decided:** each close takes a numbered place in one line, which the journal keeps. Uploads run side by side. Each commit names the request before it, and the ring refuses it unless that has applied (rule X6), so a whole run leaves at once.
The code is in `mount/src/order.rs`, `journal/closes.rs`, and `volume/turns.rs` and `unsent.rs`. This holds.

## The problem

Each change was sent by itself, so a job's marker overtook its output ([PU1](bugs/PU1.md)), and `gzip`'s removal overtook its result ([PU2](bugs/PU2.md)).

## How the ring keeps the order

Only the last was built. The others were weighed on paper.

| option | against it |
|---|---|
| `close` waits, or each commit waits for the last one's certificate | Seven files a second with distances. 50 files took 8.75 s that way, against 0.26 s. |
| One atomic request of many saves | A request carries one content of up to 64 KiB, and consensus, the collector and the secondaries all rest on that. With the bytes inside, it would hold about 30 files of 2 kB. |
| Stage each, and publish them together | Two or three round trips where there was one. A publication ends at any write in its folder, and a project has 64. |
| A condition on the earlier file's version | A colleague's save makes the same number, and the marker would pass. |
| **Name the earlier request** | Three lines of execution and no new state, since outcomes are kept anyway. It gives no atomicity. |

The leader does not sort. A client's requests reach its queue in the order in which they left, and one that is overtaken is refused and sent again with all behind it. Each such failure halves how many may rest on one another.
A file of 64 KiB to 1 MiB gets its receipts before it is signed, or a smaller one would overtake it every time. Between rings, and under an older ruleset, a commit waits for the certificate.

## A file that is changed again

`write out; touch done; chmod out` needs `out` first, and `echo running > status; write out; echo done > status` needs it last. The calls look alike, so no single state of the file will do.
The journal therefore keeps each closed state, as edits over the first. Copies of the map of extents would be quadratic in a loop that appends. Closes with nothing between them share one place.
One attempt sends up to 256 states of a small file, each replacing the version that the one before will make.

**The cost:** `for f in *; do work > $f.out; echo $f >> list; done` makes a version of `list` for each turn, and each counts against the quota. Only an atomic commit of a whole cut could merge those. That is the next step if users meet it.

## A file that loses its name

Dropping an unsent file at its removal looks harmless, and is not: in `sort f > t; rm f; uniq t > u; rm t`, only `t` has the data for a time. So it is dropped only if at most one place is behind it, which then takes its number.
Otherwise it is saved, and deleted in its turn. `rm -r` of a tree that was never sent still sends nothing, since removed files fall off the end of the line. A rename in a new folder follows the same rule.

A saved file's removal has a place too, which the rule does not ask for. Without one it waited for earlier files while later ones passed it, and a job's old marker stood beside its new output.

## A refused file

Everything behind it waits, in the whole mount. A limit to one top folder would let `simulate > data/x; touch state/done` through, and no removal may pass, since any may be a source's.
The ways out are to mend the cause, to remove the file, and `keel pending --skip-refused`. Removing is not enough if the file has a saved version and others were closed after it, or if a saved file's removal may rest on it.
A conflict holds nothing for long: the copy keeps the place, and the marker follows that.

## The reader

In a split project a reader's other ring may be 900 ms behind. So once a mount of several rings has taken in a version that is at most 10 s older than its last round, its next call waits for a new round.

## The kernel

`close` returns before the mount hears of the last close. With four threads a later call could be served first, so there is now one. `flush` is synchronous, but comes at each `dup2` of a shell and each exit of a child, and would publish empty files. It only sets a number aside ([ND6](bugs/ND6.md)).

## Figures

With distances, on a busy machine, in seconds until `sync` has returned. The old build is a release build, and the new one is not. The long runs are bound by the calls, and vary with the load.

| job | 569b872d | now |
|---|---|---|
| 50 files of 2 kB | 0.21, 0.18 | 0.22, 0.21 |
| 3,000 | 4.74, 4.04 | 3.95, 2.91 |
| 3,000 in a new folder | 2.29, 2.47 | 2.42, 2.11 |
| 200 of 200 kB | 0.84, 1.32 | 0.72, 0.73 |
| 15 with `O_EXCL` in a saved folder | 2.46, 2.44 | 2.56, 2.55 |
| 500, each followed by a line in one list | 0.99, 2.02 | 0.90, 1.02 |
| 50, each removed and made again | 0.35, 0.47 | 0.21, 0.21 |
| `rm -r` of 3,000 | 1.56, 2.09 | 2.48, 1.88 |
| 600 in a new folder, each written and renamed by one of 8 threads | 1.22, 1.28, 0.89 | 1.96, 1.60, 1.92 |

**The last misses the target of nine tenths.** Another thread closes a file between nearly every close and its rename, so each is saved under both names, and counts twice against the quota. Asking whether the later files really began after that close might spare some.

Not timed: files that alternate between two rings, and two sites that write or remove the same names. Each switch or conflict takes a round trip or two, one after another.

## What failed

- Removing and making 50 files again took 7.5 s at first, since each waited for its removal, and that for the file before. The two now become one overwrite.
- One run of 3,000 files took 6.2 s, when a failure cut the depth to 16 at once. Its cause was not traced. The depth is now halved.
- The checker found that a renamed file's old name went before its new one came, and that a later state of the same attempt was taken for a colleague's save.
- 1,000 more seeds of the old model then showed an older fault of readers, twice. A cached listing was confirmed by looking up its changed names, at different states, and so went backward. The folder is now listed again if it changed during those lookups.
