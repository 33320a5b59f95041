#!/bin/bash
# marks: timing; needs: root
# As OP48, but through the web site. With --control through the command.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; enrol eve
{ una project create p && una share p eve; } > /dev/null || unsure "the project"
back_up
if [ -n "$control" ]; then una unshare p eve; else
  KEEL_HOME=$top/una keel web --listen $ip:9100 > web.txt 2>&1 & site=$!
  for _ in $(seq 30); do link=$(grep -o 'http://[^ ]*token=[0-9a-f]*' web.txt) && break; sleep 1; done
  pages=$(curl -s --noproxy '*' -c jar -w '%{redirect_url}' $link) || unsure "signing in"
  curl -fsS --noproxy '*' -b jar -H "Origin: http://$ip:9100" -d 'who=eve&right=none' "$pages/p/people" || unsure "the form"
  kill $site
fi
if una project members p | grep -w eve; then unsure "Eve was not removed"; fi
restore
keel admin recover --yes > recover.txt 2>&1 || unsure "the recovery"
for who in admin una eve; do as $who accept-loss >> told.txt 2>&1; done
echo "a new secret" | una cp - keel://p/new || unsure "the new save"
if got=$(as eve cat keel://p/new) && ! grep -qw eve told.txt recover.txt; then echo "BUG: Eve read '$got', and nobody was told that she is back"; exit 1; fi
echo "She is refused, or her return was reported."
