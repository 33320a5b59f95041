#!/bin/bash
# marks: timing; needs: root
# A ring's only backups are on removed servers, and the catalog lives. With --control they were only drained.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
old="w-1 x-1 y-1 z-1"; new="w-2 x-2 y-2 z-2"
spec() {    # Two groups of sites, far apart, so that the catalog and the project share no server.
  printf 'name = "t"\nadministrators = [%s]\nthreshold = 1\n[sites]\n' "$admins"
  for s in $sites; do
    echo "$s = { $(for t in $sites; do [[ $t > $s ]] && case $s$t in [a-d][a-d]) echo "$t = 5" ;; [w-z]?) echo "$t = 20" ;; *) echo "$t = 100" ;; esac; done | paste -sd,) }"
  done
  echo '[servers]'; for n; do echo "${line[$n]}"; done
}
found a-1 b-1 c-1 d-1
well() { sleep 5; }    # From here on, status asks for a larger catalog.
sites="a b c d w x y z"; spares $old; enrol una
{ una project create p --home w --faults 1 && echo precious | una cp - keel://p/f; } > /dev/null || unsure "the project"
back_up; spares $new
keel admin drain $old --yes > /dev/null 2>&1 || unsure draining
[ -n "$control" ] || keel admin remove $old --yes > /dev/null 2>&1 || unsure removing
stop $new; restore
keel admin users > /dev/null || unsure "the catalog is down"
keel admin recover --lost ${new// /,} --yes 2>&1 | tail -3
una accept-loss > /dev/null 2>&1
[ "$(una cat keel://p/f)" = precious ] || { echo "BUG: four running servers have backups of the file, and it cannot be recovered"; exit 1; }
echo "The file is back."
