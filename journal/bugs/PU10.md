# PU10: DuckDB could not write partitions to a new `keel://` folder

**State:** fixed. A model found it.

DuckDB makes the folder, and lists it. `mkdir` saved nothing, so `ls` raised. s3fs fails in the same way.

Now an `ls` that comes straight after `mkdir` finds that folder empty. `exists` still says no.

Remembering each such folder for good was built first. fsspec's own tests refuse it: a file system either has empty folders throughout, or `ls` raises after a `put` that copied nothing. So any other listing, copy or removal ends it.

Saving a marker was weighed. It costs an update for each `makedirs`, which pyarrow makes for each partition, and leaves empty folders behind.

The test is `test_duckdb_writes_partitions_to_a_new_folder`.
