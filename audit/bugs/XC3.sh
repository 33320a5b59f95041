#!/usr/bin/env bash
# marks: strict; needs: root /dev/fuse
# A watch and a mount run under nohup, and get the SIGHUP of a lost terminal. --control sends no signal. It needs FUSE.
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
trap 'kill -9 $watch $mount 2>/dev/null; finish' EXIT
found; start $SERVERS; login a
keel project create demo >/dev/null 2>&1 || exit 2
mkdir scope mnt; echo 1 > scope/frame-1
nohup keel sync --watch scope keel://demo/scope > watch.log 2>&1 & watch=$!
nohup keel mount keel://demo mnt > mount.log 2>&1 & mount=$!
for _ in $(seq 100); do grep -q watching watch.log && mountpoint -q mnt && break; sleep 0.2; done
grep -q watching watch.log && mountpoint -q mnt || { cat watch.log mount.log; exit 2; }
[ "$1" = --control ] || kill -HUP $watch $mount
sleep 4; echo 2 > scope/frame-2
ended=0
for it in watch mount; do
  if kill -0 "${!it}" 2>/dev/null; then disown "${!it}"; else wait "${!it}"; echo "the $it has ended with code $?; its last line: $(tail -1 $it.log)"; ended=$((ended + 1)); fi
done
saved=no; for _ in $(seq 10); do keel cat keel://demo/scope/frame-2 >/dev/null 2>&1 && saved=yes && break; sleep 1; done
echo "$ended of 2 programs under nohup have ended; a later file was saved: $saved"
[ $ended -gt 0 ] && exit 1
[ $saved = yes ] || exit 2
