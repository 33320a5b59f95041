#!/bin/bash
# marks: timing
# A project is removed. A stranger creates one of the same name, and shares it with a former member, whose two syncs still run
# from cron. One run fails. After that, one sync hands the stranger a folder, and the other deletes one. Exits 1 if the bug shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0"
cd "$(mktemp -d)"; trap 'rm -rf "$PWD"' EXIT
eve() { KEEL_HOME=$PWD/eve keel "$@"; }; ada() { KEEL_HOME=$PWD/ada keel "$@"; }
for who in eve ada; do { keel admin invite $who --yes && $who login $who.invite; } >/dev/null || exit 2; done
cron() { ada sync notes keel://reef/notes; echo "up: exit $?"; ada sync --delete keel://reef/data data; echo "down: exit $?"; }
mkdir notes; echo "unpublished" > notes/draft
{ keel project create reef && keel share reef ada --right write && echo "ten years of counts" | keel cp - keel://reef/data/counts && cron; } >/dev/null
[ -s data/counts ] || exit 2

# The project is closed, since everyone has a copy. Eve never had any right in it.
{ keel rm -r keel://reef && keel project rm --erase-history reef; } >/dev/null || exit 2
sleep 1; eve project create reef >/dev/null || exit 0
{ echo x | eve cp - keel://reef/data/x && eve share reef ada --right write; } >/dev/null || exit 2
cron; cron
bug=0
[ -e data/counts ] || { echo "BUG: Ada's copy of the data, the last one, has been deleted"; bug=1; }
eve cat keel://reef/notes/draft >/dev/null 2>&1 && { echo "BUG: Eve has Ada's notes"; bug=1; }
exit $bug
