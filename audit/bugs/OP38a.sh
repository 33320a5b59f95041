#!/bin/bash
# marks: timing; needs: root
# Exits with 1 if the bug shows, 0 if not, 2 if it cannot tell. --control leaves the trigger out.
# shellcheck disable=SC1091,SC2154,SC2034
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
sites="a b c d"; control=; [ "$1" != --control ] || control=1
as() { KEEL_HOME=$top/$1 keel "${@:2}"; }
must() { "$@" > last.txt 2>&1 || unsure "$* failed: $(tail -3 last.txt)"; }
key() { as "$1" whoami --json | jq -r .key; }
found a-1 b-1 c-1 d-1; enrol una; enrol vera; old=$(key una)
must una project create trial --private --recovery-key trial.recovery    # As private-projects.md has every founder do.
# users.md, "Someone who leaves", word for word.
must una share trial "$(key vera)" --right owner
must as vera project accept trial "$(grep -o 'project accept trial [0-9a-zA-Z-]*' last.txt | cut -d' ' -f4)"
must keel admin revoke una --yes
if [ "$control" ]; then must as vera unshare trial "$old"; fi
echo later > f; must as vera cp f keel://trial/f
# Una makes a profile.
must as again login keel-servers/founding.keel --site a
tail -n +2 trial.recovery | tr -d "\n" | tail -c 80 | head -c 64 > again/user.key    # The recovery key itself.
[ "$(as again cat keel://trial/f)" = later ] || { echo "RIGHT: she is shut out"; exit 0; }
echo "BUG: the revoked user reads what was saved after her revocation, as an owner"; exit 1
