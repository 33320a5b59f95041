#!/bin/bash
# marks: strict; needs: root
# shellcheck disable=SC1091,SC2154
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
# A database is copied while it is open, and again once it has grown and been closed. With --control, `sync` makes the copies.
if $trigger; then copy="keel cp -r lab keel://demo/lab"; else copy="keel sync lab keel://demo/lab"; fi
mkdir lab
must python3 - "$copy" <<'P'
import sqlite3, subprocess, sys
db = sqlite3.connect("lab/db", isolation_level=None)
db.execute("pragma journal_mode = wal")
db.execute("create table t (x)")
db.executemany("insert into t values (?)", [("x" * 100,)] * 10)
subprocess.run(sys.argv[1].split(), check=True)
db.executemany("insert into t values (?)", [("x" * 100,)] * 200)
db.close()
subprocess.run(sys.argv[1].split(), check=True)
P
must keel sync keel://demo/lab back
[ -s back/db ] || say 2 "cannot tell: the database was not copied"
rows=$(python3 -c 'import sqlite3; print(*sqlite3.connect("back/db").execute("select count(*) from t").fetchone())' 2>&1 | tail -1)
[ "$rows" = 210 ] || say 1 "BUG: of 210 rows, a download has: $rows"
say 0 RIGHT
