#!/bin/bash
# marks: timing slow; needs: root gdb nm
# Pauses a primary for 10 s, in the middle of a new client's message, and sees how long it then ignores all new clients.
# Exits with 1 if that is over 30 s. With `control`, the pause is at some other moment.
# That moment lasts microseconds, so gdb picks it. It needs gdb, and a `keel` that is not stripped.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0" "$@"
pid=$(cat "$KEEL_HOME/../servers/tokyo-primary/server.pid")
if [ "$1" = control ]; then
    kill -STOP "$pid"; sleep 10; kill -CONT "$pid"
else
    report=$(nm "/proc/$pid/exe" | grep -m1 'orders.*Replica.*6report' | cut -d' ' -f3)
    timeout 60 gdb -q -p "$pid" -batch --readnever -ex "tbreak $report" -ex 'shell (sleep 1; keel admin evidence list) >/dev/null &' \
        -ex continue -ex 'shell sleep 10' -ex detach 2>&1 | grep "hit Temporary breakpoint" >/dev/null || { echo "gdb could not pause it"; exit 2; }
fi
while grep -q '^State:.*[tT]' "/proc/$pid/status"; do sleep 0.1; done
resumed=$SECONDS
while [ $((SECONDS - resumed)) -lt 100 ] && keel status | grep -q 'tokyo-primary does not answer'; do :; done
echo "after a pause of 10 s, tokyo-primary answered no new command for $((SECONDS - resumed)) s"
[ $((SECONDS - resumed)) -le 30 ]
