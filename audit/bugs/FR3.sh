#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
back_up() { stop $old; for n in $old admin; do cp -a --sparse=always $n $n.backup; done; start $old; well; }
more_admins=", \"$(as bob admin keygen)\""; threshold=2; found $old; enrol una --key bob/user.key
una project create p --private > /dev/null && echo thesis | una cp - keel://p/f > /dev/null || unsure saving
timeout 3 keel admin revoke una --yes > /dev/null 2>&1    # Bob refuses to sign, so she presses Ctrl-C. The order is never given.
una cat keel://p/f > /dev/null || unsure "the order applied"
keys="--key bob/user.key"
if [ -z "$control" ]; then    # The trigger: the administrators change. Bob retires.
  keel admin rotate --threshold 1 $(keel admin keygen 2> /dev/null) $keys --yes > /dev/null || unsure rotating; keys=; well
fi
sleep 2; back_up; restore
timeout 200 keel admin recover --yes $keys > recover.txt 2>&1 || { tail recover.txt; unsure "the recovery failed"; }
grep -A3 'lacks orders' recover.txt; keel accept-loss > /dev/null; una accept-loss > /dev/null; keel admin users
una cat keel://p/f; code=$?; [ $code = 0 ] && { echo "RIGHT: Una has her rights"; exit 0; }
[ $code = 6 ] || unsure "cat exits with $code"
echo "BUG: recover took an order that was refused for one that was given, and revoked Una for good"; exit 1
