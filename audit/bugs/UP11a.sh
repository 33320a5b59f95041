#!/bin/bash
# marks: timing; needs: root
# Two syncs race with different parts of one SQLite database, and a split lies between the database and its log.
# In the control one sync ends first. SIGSTOP stands for a slow link.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154
SERVERS="a-1 b-1 c-1 d-1"
source "${KEEL_REPO:?}/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/verdict.sh"
found; start $SERVERS; login a
must keel project create p > /dev/null 2>&1; mkdir a
must admin split --at p/j/x.db- --yes > /dev/null 2>&1
words=$(python3 - $trigger <<'P'
import os, signal, sqlite3, subprocess as sp, sys, time
def keel(*words): return sp.run(['keel', *words], stdout=sys.stderr).returncode
def moved(): return int(next(l for l in open('/proc/net/dev') if 'lo:' in l).split(':')[1].split()[0])
def db(top): return sqlite3.connect(top + '/x.db', isolation_level=None)
url = 'keel://p/j'
c = db('a'); c.execute('pragma journal_mode=wal'); c.execute('create table t(g, pad)')
c.executemany('insert into t values(0, ?)', [(os.urandom(3000),) for _ in range(6)]); c.close()
assert keel('sync', 'a', url) == keel('sync', url, 'b') == keel('sync', 'b', url) == 0
c = db('b'); c.execute('update t set g = 2'); c.close()
c = db('a'); c.execute('update t set g = 1 where rowid <= 3')
slow, quick = 'ba'
open(slow + '/scan', 'wb').write(os.urandom(80_000_000)); time.sleep(3)
if sys.argv[1] == 'false': codes = [keel('sync', quick, url), keel('sync', slow, url)]
else:
    before = moved(); first = sp.Popen(['keel', 'sync', slow, url], stdout=sys.stderr)
    while first.poll() is None and moved() < before + 10e6: time.sleep(.005)
    first.send_signal(signal.SIGSTOP); codes = [keel('sync', quick, url)]; first.send_signal(signal.SIGCONT); codes.append(first.wait())
assert keel('cp', '-r', '--exclude', 'scan', url, 'back') == 0
rows = [g for g, in db('back').execute('select g from t')]
print(('0 right' if rows in ([2] * 6, [1, 1, 1, 0, 0, 0]) else '1 BUG: nobody ever had this database') + f': exit codes {codes}, rows {rows}')
P
) || say 2 "cannot tell: the job failed"
say "${words%% *}" "${words#* }"
