#!/bin/bash
# marks: strict; needs: root
exec < /dev/null
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/verdict.sh" || exit 2
found; start $SERVERS; sleep 2; login a
bob() { KEEL_HOME=$T/bob keel "$@"; }
key_of() { KEEL_HOME=$T/$1 keel --json whoami | python3 -c 'import json, sys; print(json.load(sys.stdin)["key"])'; }
must admin invite bob --yes > /dev/null; must bob login bob.invite > /dev/null
must keel project create trial --private > /dev/null
must keel share trial $(key_of admin) > /dev/null
fingerprint=$(keel share trial $(key_of bob) --right write | awk '/project accept/ { print $NF }')
must bob project accept trial "$fingerprint"
mkdir hers; echo one > hers/notes; must keel sync hers keel://trial/work; must bob sync keel://trial/work his
$trigger && must keel unshare trial $(key_of admin) > /dev/null
sleep 1; touch his/notes; must bob sync his keel://trial/work
echo two > hers/notes; keel sync hers keel://trial/work; code=$?
[ $code = 0 ] && say 0 "her edit is carried over"
[ $code = 4 ] && say 1 "sync reports a conflict, though Keel has the bytes and permissions that her last sync left"
say 2 "cannot tell: sync exits with $code"
