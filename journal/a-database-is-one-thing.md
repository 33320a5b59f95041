# A database is one thing

**Decided:** a database and its logs are scheduled, listed, checked and held together. From the listing until after the last reading only one of its files may change, and that must be a log which was read in that time.
**Status:** holds. It ends [US6](bugs/US6.md), [XT1](bugs/XT1.md), [XT2](bugs/XT2.md) and [XT4](bugs/XT4.md). **Code:** `sync/src/database/one_state.rs`, `keel/src/raw/databases.rs`.

## The problem

Three places each checked a part: the plan tied the logs that the listing had, a reading looked for a new log if the file's time had moved, and the save compared the stamp if any log was tied. Each of the four bugs went between them.

## The rule, and why it is enough

Each file is read in a state that it had. If all others stood still while one log was read, the files were together in those states at that moment. SQLite and DuckDB recover from any such moment, since a crash can leave it.

The check looks at the logs first, and at the database last. A journal that has gone by then was either committed, and the file is as it was read, or rolled back, which writes the file.
A stamp can miss a second write within one tick. So a database that had just changed is hashed once more, after its logs.

The removal of an old journal is a commit too. So it is checked in the same way, even if nothing is copied.

## The options

All were weighed by reasoning.

| option | why not |
|---|---|
| No file may change at all | A logger in WAL mode would never be saved, though its database stands still between checkpoints. |
| Any log may change | DuckDB has two at once, and they could be of different moments. |
| Take SQLite's read lock, or use its backup call | It stops or fails the instrument's own writer, and DuckDB admits no second process. |
| Hold a closed log in memory, as other small files are | Its bytes would be older than the database's stamp. A checkpoint in between would put an old log beside a newer file. |

## What is left

- A log that the user excludes is left out, as before, and so is the log of a database that `cp` is given alone. Many people exclude `*-wal`, and to refuse would stop their syncs. Such a copy may lack commits, or have half of one.
- In Keel a database is known only by its header, which SQLite writes when the first transaction commits. So a download does not tie an unfinished new one to its journal. On a disk the journal tells ([UP17](bugs/UP17.md)).
