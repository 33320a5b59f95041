#!/bin/bash
# marks: strict
# With no quorum, a save exits with 5, "unavailable". Exits with 1 if the administrators' commands then say 1, "a fault on this machine".
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0" "$@"
cd "$KEEL_HOME/.." || exit 2
kill -9 $(cat servers/{hamburg,bergen,lisbon,boston}-primary/server.pid); sleep 1
echo text | keel --timeout 3 cp - keel://demo/file; control=$?
keel admin split 8 --yes; split=$?
keel --timeout 3 admin balance set --yes; balance=$?
echo "cp (the control): $control, admin split: $split, admin balance set: $balance"
[ $control = 5 ] || exit 2
[ $split != 1 ] && [ $balance != 1 ]
