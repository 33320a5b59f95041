# PU10: DuckDB cannot write partitions to a new `keel://` folder

**State:** open. A model found it.

DuckDB makes the folder, and lists it. `mkdir` does nothing, so `ls` raises, and nothing is saved. s3fs fails in the same way.

The file system could remember the folders that it was asked to make. But it cannot know when another process deletes one, and `ls` would then disagree with `exists`. Saving a marker would cost an update for each `makedirs`.

`audit/bugs/PU10.py` shows it.
