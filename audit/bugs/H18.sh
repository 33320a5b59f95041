#!/bin/bash
# marks: timing slow
# A cluster that was founded at four sites has grown to eight, and its projects have f = 2. The catalog still has four members, and no
# command enlarges it. One of them is down for a while, a project is saved, and then two servers and a site are destroyed.
# After the recovery the project does not exist. Control: give "control", and the cluster is founded at eight sites.
# Exits 1 if a saved file cannot be read.

. "$(dirname "$0")/operator.sh"

all=$(echo {a,b,c,d,e,f,g,h}-1)
if [ "$1" = control ]; then sites="a b c d e f g h"; found $all; else
  sites="a b c d"; found {a,b,c,d}-1
  sites="a b c d e f g h"; prepare {e,f,g,h}-1; spec $all > cluster.toml
  keel admin add cluster.toml --yes >/dev/null; install_ {e,f,g,h}-1; well; keel admin rebalance --yes | head -1
fi
enrol una --site e; enrol vera --site e; vera() { KEEL_HOME=$top/vera keel "$@"; }
status | grep catalog
stop d-1
una project create p && una share p vera --right owner >/dev/null && echo precious | una cp - keel://p/f || unsure "the save"
una verify keel://p/f | grep survives
stop {a,b,c}-1; rm -r {a,b,c}-1; start d-1; sleep 10
timeout 150 keel admin recover --lost a,b-1,c-1 --yes > out 2>&1; echo "recover exited with $?"; grep -A5 -m1 '^ring 0' out
for _ in 1 2 3; do vera cat keel://p/f > got 2>err && break; sleep 5; done; cat got err; [ "$(cat got)" = precious ] && exit 0
keel project ls; grep -q 'no project' err || unsure "the read failed for another reason"
echo "BUG: a project with f = 2 did not survive two servers and a site"; exit 1
