#!/bin/bash
# marks: timing slow
# Ring 1 of the demo (f = 1) is boston, miami, seattle and hamburg. Nobody lies. Hamburg is down for 25 s. Then miami's primary
# and the site of seattle are lost: f faults and a site. Boston is restarted, and hamburg comes back. `recover` must bring the ring back.
# `B6.sh control` leaves out boston's restart. About 2 minutes. Exits 1 if the bug shows, 0 if not, 2 if it could not tell.
if [ -z "$INSIDE" ]; then
    script=$(realpath "$0"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
    INSIDE=1 timeout 280 keel demo --dir drill -- bash "$script" "$@"; code=$?
    [ $code -le 1 ] && exit $code; exit 2
fi
started=(); trap 'kill -9 "${started[@]}" 2>/dev/null' EXIT
lose() { for name; do kill -9 "$(cat "drill/servers/$name/server.pid")"; done; sleep 1; }
start() { keel serve "drill/servers/$1" >/dev/null 2>&1 & started+=($!); disown; }

keel project create reef --home boston --faults 1 >/dev/null || exit 2
lose hamburg-primary
echo corals | keel cp - keel://reef/survey || exit 2
sleep 25
lose miami-primary seattle-primary seattle-secondary
[ "$1" = control ] || { lose boston-primary; start boston-primary; }
start hamburg-primary
sleep 5
for attempt in 1 2; do
    echo "--- recovery $attempt"
    keel admin recover --ring 1 --lost miami-primary,seattle --yes 2>&1 | grep -v '^  ring' && [ "${PIPESTATUS[0]}" = 0 ] && break
done
[ "$(keel cat keel://reef/survey)" = corals ] && echo more | keel cp - keel://reef/survey && exit 0
exit 1
