#!/usr/bin/env bash
# marks: timing; needs: root
# `keel sync --watch | tee log` is stopped as a whole, as by Ctrl-C or a scheduler, while a round is under way. The watch
# skips its last scan. --control signals only the watch. The servers are paused for two seconds, to hold the round open.
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
trap 'kill -9 $watch $tee 2>/dev/null; finish' EXIT
found; start $SERVERS; login a
keel project create demo >/dev/null 2>&1 || exit 2
mkdir scope; mkfifo pipe
tee log < pipe > /dev/null & tee=$!; disown
keel sync --watch scope keel://demo/scope > pipe 2> errors & watch=$!
for _ in $(seq 100); do grep -q watching errors && break; sleep 0.2; done
grep -q watching errors || exit 2
kill -STOP "${PID[@]}"
echo 1 > scope/frame-1; sleep 1
echo 2 > scope/frame-2; sleep 0.5
if [ "$1" = --control ]; then kill -TERM $watch; else kill -TERM $watch $tee; fi
sleep 0.5; kill -CONT "${PID[@]}"
wait $watch; code=$?
cat errors
keel cat keel://demo/scope/frame-1 >/dev/null || exit 2
keel cat keel://demo/scope/frame-2 >/dev/null 2>&1
case $? in
  0) echo "the watch exited with $code, and saved both frames";;
  3) echo "the watch exited with $code, and did not save frame-2, which was closed before the signal"; exit 1;;
  *) exit 2;;
esac
