#!/bin/bash
# marks: strict; needs: curl
# A member uploads a file on the site whose name Windows allows: 154 letters, 284 bytes. A refusal is right too.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
export KEEL_WEB=${KEEL_WEB_URL%%/?token*} no_proxy=127.0.0.1
projects=$(curl -sL -c jar -o /dev/null -w "%{url_effective}" "$KEEL_WEB_URL")
web() { curl -s -b jar -H "Sec-Fetch-Site: same-origin" -o answer -w "%{http_code}" "$@"; }
if $trigger; then times=5; else times=1; fi
name=$(for _ in $(seq $times); do printf 'Отчёт о результатах измерений '; done).pdf
escaped=$(printf %s "$name" | od -An -v -tx1 | tr -d '\n' | tr ' ' %)
must keel cp - keel://demo/set/data <<< one; must keel sync keel://demo/set copy
echo report > report; status=$(web -T report "$projects/demo/content?path=set/$escaped"); echo "> the upload: status $status"
must keel cp - keel://demo/set/data <<< two
keel sync keel://demo/set copy > said 2>&1; echo "> a colleague's sync: exit code $?, and data is $(cat copy/data)"
[ "$(web "$projects/demo/zip?path=set/")" = 200 ] || say 2 "cannot tell: no zip"
python3 -m zipfile -e answer unpacked 2> /dev/null; unpacks=$?; echo "> unpacking the zip: exit code $unpacks"
[ "$(cat copy/data)" = two ] && [ $unpacks = 0 ] && say 0 "right: the other files arrive"
say 1 "BUG: one upload stops the folder's downloads"
