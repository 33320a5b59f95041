#!/bin/bash
# marks: timing
# One primary is stopped while a user is revoked, and then catches up. With --control it runs throughout.
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una
[ "$1" = --control ] || stop d-1
keel admin revoke una --yes > /dev/null || unsure revoking
[ "$1" = --control ] || start d-1
well
for _ in $(seq 30); do
  [ -e d-1/identity.key.kept ] && { echo "OK: it has kept the revocation"; exit 0; }
  sleep 1
done
[ -e a-1/identity.key.kept ] || unsure "no server has kept it"
echo "BUG: d-1 has caught up, and has not kept the revocation"
exit 1
