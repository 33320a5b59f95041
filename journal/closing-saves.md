# Closing saves

**Decided:** in Python, closing a file saves it, whoever closes it and why, and a file that is dropped is closed for you. Only `discard()`, or an exception that leaves the `with` of that file or of a transaction, saves nothing.
It holds. The code is in `python/keel/_writer.py`, `_forgotten.py` and `_open_files.py`.

## The problem

The package used to guess whether a `close` came from a program that had failed. It read its callers' bytecode, searched the C stack for DuckDB's `AbortWrite`, and patched `ThreadPoolExecutor.submit`.
That took 57 bugs, three fixes were taken back, and eight losses stayed open. A failed program and click 8.1 make the very same calls, and need opposite results. So every guess drops some sound program's file.

## The options

A model's study ran 157 programs on each store. Each finds a good file, and writes over it.

| programs | a good result | a local disk | s3fs | guessing | closing saves |
|---|---|---|---|---|---|
| 37 sound ones | saved | 33 | 31 | 34 | 37 |
| 17 sound ones that never close | saved | 15 | 8 | 0 | 15 |
| 15 failing ones, with `with` or a tool | old file kept | 1 | 0 | 15 | 12 |
| 49 failing or unclosed ones | old file kept | 4 | 11 | 36 | 6 |
| 39 failing ones, in a transaction | old file kept | 36 | 38 | 39 | 38 |

The fourth row is the price. Thirty programs now save what they wrote, as they do on a local disk, and the earlier version stays in the history. The guessing design is that of 569b872d.

Two more were not built. Saving only at the exit breaks P113, since `close` would return with no certificate. `keel run --atomic`, which publishes a job's files on exit code 0, is sound, and may come later: only a parent knows that a job failed.

## A dropped file must not undo later work

A failed attempt's file may be collected after its retry has saved the whole. s3fs then puts the part on top. So each `open` for writing reads the file's latest number. At first it did not wait for that, and since [LM4](bugs/LM4.md) it does.
A dropped file is committed on the condition of that number. A file that has a condition already, as in modes `x` and `a`, begins no read.

The study's trial read again and compared, before a plain commit. Its second reader, a model, found four faults in that:

| fault | now |
|---|---|
| Another process could save between the check and the commit. | The ring checks. |
| `file = fs.open(...)` in a loop drops each writer just after it has opened the next. The last, whole file then had "a later version", and was discarded with exit code 0. | A process ranks its saves by when they began. One that began earlier only moves the condition on. |
| Under `max_stale`, or in a job, both reads could be stale. | The read is always fresh. |
| A colleague's save made a sound program's dropped file vanish, with exit code 0. | Only the process's own later save is taken for a retry. Anyone else's gives exit code 1. |

A file that another process created and deleted meanwhile now counts as changed too, since the condition names the delete's number.

The cost is one fresh read for each `open` that has no condition.

## A wrong guess

To say that a file which was dropped after a crash may be a part, we first read `sys.last_value` in the destructor. Python clears that before it drops the program's globals. An exit handler now notes the exception's type.

## What a tester found

A model tried the rule for 30 minutes, and found nine faults. The ranks moved to the compiled half (`python/src/own_saves.rs`), where every update passes, and are kept by the project's identity.

| find | cause | now |
|---|---|---|
| NC1 | `ParquetWriter.__del__` closes a failed attempt's file after its retry has saved. | A bare `close` raises `Conflict` if the program has saved that name by a later call. |
| NC2 | A transaction committed an open file under a wrapper that held text back. | An open file leaves the transaction, unless it is a text file of that thread, which holds nothing back. |
| NC3 | A transaction never asked whether its dropped file was superseded. And any own save moved a dropped file's condition on. | It asks. Only a dropped file's save moves the condition. |
| NC4 | fsspec's gzip file leaves its writer open. | `fsspec.open` gets Keel's own layers. **Open:** a `close` in a handler inside the file's `with` waits for the block's end. P113 and P254 conflict there: saving would put a part on top whenever a wrapper is unwound, and raising would replace the program's own exception. |
| NC7 | A nested transaction ended the outer one, and a cache ignored its target's. | Nesting is refused, and a file joins the first transaction among its layers. |
| NC8 | fsspec removed a cache's folder before its draft was dropped. | The draft is read by its descriptor. **Open:** dropped appends in a loop conflict, and exit with 1. |
| NC9 | A text file had no `discard`. | It has. |
| NC10 | Saves were ranked by `project/path`, across clusters. | By the project's identity. |
| NC13 | Nobody waits for the read at `open`, so it could see another process's later save: 4 of 48 runs. | A version that is dated after the `open` is a conflict. Waiting would have added a round trip to every save. Since [LM4](bugs/LM4.md), `open` waits. |

NC1 had four possible cures. Looking for a `__del__` on the stack is a guess again, and misses generators and C++ destructors. Ranking by the last write fails, since the destructor writes a footer.
Discarding every overtaken close in silence breaks P113, and a program that opens, touches and then writes. So it raises, and only for a bare `close`: the end of a `with` says that all went well.
The price is that two threads which race to write one name, with no `with`, can now get a `Conflict`.

## The mending harmed sound programs

A second model tried that mending with 99 programs, and found ten regressions against 569b872d. Most came from choosing the quiet way out. Each case that cannot be told apart now fails loudly.

| find | cause | now |
|---|---|---|
| NP1 | A removal counted as a later save, so `mv` of the old file discarded the new. | Only a save supersedes, and never a file whose `with` ended well. |
| NP2, NP8 | An open binary file left its transaction in silence, and before that had succeeded. | The transaction raises. A file that is in use elsewhere is released only after the last commit. |
| NP3, NP6 | The trial told a transaction's own files by their thread, which tasks share, and dropped the exit code for another's. | The context variable and the exit code are back, with their test's earlier demands. |
| NP5 | A cache looked for its own writes only in its own transaction. | It asks the same layer as `open`. |
| NP9 | Our compressed file lacked `name` and `fileno`. | It passes them on. |
| NP10 | The check for a retry came before the upload: 14 of 20 rounds. | A bare `close` waits for the process's other updates of that name, and checks in its turn. |
| NP4 | A destructor's `close` replaces another process's retry. | Not fixed: the tool asks for the save. A condition on every bare `close` would fail each program that overwrites a colleague's file through pyarrow. |
| NP7 | A pool that names addresses is outside the transaction. | Not fixed: it is the price of ending FP13, and is as with local files. |

Nobody has tried to break this second mending.
