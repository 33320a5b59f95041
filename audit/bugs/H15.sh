#!/bin/bash
# marks: strict; needs: curl
# A server starts on a `data` folder of another cluster without a word, and destroys it. The operator runs `keel admin init` in place
# of `add`, installs the files that it writes, and restarts the servers. Half a minute later the mistake is noticed, and the right
# founding.keel is put back. Control: give "control", and the servers are only restarted. Exits 1 if a saved version is lost.

. "$(dirname "$0")/operator.sh"

sites="a b c d"; found {a,b,c,d}-1; enrol una; enrol vera; vera() { KEEL_HOME=$top/vera keel "$@"; }
una project create p >/dev/null && una share p vera --right owner >/dev/null && echo precious | una cp - keel://p/f || unsure "the first save"; sleep 15
prepare b-2; spec {a,b,c,d}-1 b-2 > cluster.toml; keel admin init cluster.toml --out again | head -1
stop {a,b,c,d}-1; : > a-1.log
for n in {a,b,c,d}-1; do cp $n/founding.keel $n.right; [ "$1" = control ] || cp again/$n/founding.keel $n/; start $n; done; sleep 30
grep -E 'WARN|ERROR' a-1.log | grep -v -E 'BBR|lane=' | cut -c29-150 | head -3; echo "a-1's /health: $(curl -s $ip:8401/health | head -1)"
echo "--- the right file is put back"; stop {a,b,c,d}-1; for n in {a,b,c,d}-1; do cp $n.right $n/founding.keel; start $n; done; sleep 15
status | sed '/^SITE/,$d'; vera cat keel://p/f 2>&1 | cut -c1-200;  una cat keel://p/f 2>&1 | cut -c1-200
[ "$(vera cat keel://p/f 2>/dev/null)" = precious ] && exit 0
echo "BUG: every project, user and file is gone"; exit 1
