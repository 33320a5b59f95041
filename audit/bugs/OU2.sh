#!/bin/bash
# marks: strict
# An instrument may read the project and add to raw/. It syncs an open SQLite database, closes it, and syncs again.
# In the control it may only add.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
scope() { KEEL_HOME=$PWD/scope keel "$@"; }
must keel admin invite scope --yes; must scope login scope.invite
must keel share keel://demo/raw/ scope --right add
$trigger && must keel share demo scope --right read
mkdir src
must python3 - <<'P'
import os, sqlite3, subprocess
db = sqlite3.connect("src/x.db", isolation_level=None)
db.execute("pragma journal_mode=wal"); db.execute("create table t(i)")
db.executemany("insert into t values(?)", [(i,) for i in range(10)])
subprocess.run("keel sync src keel://demo/raw/".split(), env={**os.environ, "KEEL_HOME": os.path.abspath("scope")}, check=True)
db.executemany("insert into t values(?)", [(i,) for i in range(200)])
db.close()
P
echo result > src/result.txt
for how in "sync" "sync" "sync --force" "cp -r"; do
  scope $how src keel://demo/raw/ > said 2>&1; code=$?; echo "> $how: exit $code: $(tail -1 said)"
  [ $code = 0 ] && break
done
must keel cp -r keel://demo/raw/ out
rows=$(python3 -c 'import sqlite3; print(sqlite3.connect("out/x.db").execute("select count(*) from t").fetchone()[0])') || say 2 "cannot tell: no database"
echo "> Keel has $rows of 210 rows; result.txt: $(cat out/result.txt 2>&1)"
[ "$how $rows" = "sync 210" ] && [ -e out/result.txt ] && say 0 "the database and the result are saved"
say 1 "her sync cannot save the closed database"
