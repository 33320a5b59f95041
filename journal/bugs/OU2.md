# OU2: an adder who may also read cannot sync a closed database

**State:** open. A model found it.

**What goes wrong.** An instrument may add to `raw/`, and may read the project. It syncs an open SQLite database with its log, closes it, and syncs again. Each later `sync`, `sync --force` and `cp -r` exits with 6: "x.db: refused: you lack the right to do this". Keel keeps 10 of 210 rows, and the folder's other new files are held back. Without the right to read, the same steps work.

**Rank** 3: a lasting stall, with an error. It ends if the database has a log again.

**It takes** `keel share keel://demo/raw/ scope --right add` and `keel share demo scope`.

**Promise.** sync.md, "If you may only add": `sync` "empties a database's old log". projects.md: for a day an adder may replace her own files.

**Expected:** exit 0, and 210 rows. **Got:** exit 6, and 10 rows.

**Cause,** from reading. GV1's fix is chosen only when a read is denied: `may_add_in_spite_of` in `sync/src/pair/adding.rs`, and `look_for_log` in `sync/src/copy.rs`. She can list, so her plan deletes the old log. The ring refuses that, and the error names the database.

**Seen** in 2 of 2 runs of the script, and about 10 times in 44 random rounds. The control exits with 0.

**Elsewhere,** not tried: a right to read that comes from a group or a folder above, and DuckDB's log.

**A fix:** choose the adder's way by her right to write there, and not by a denied read.
