#!/bin/bash
# marks: timing; needs: root
# A server is added in an outage, which ends with no recovery. A rotate follows. With --control it does not.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old
stop c-1 d-1
prepare d-2; spec $old d-2 > cluster.toml; keel admin add cluster.toml --yes > /dev/null 2>&1 || unsure adding; install_ d-2
start c-1 d-1; sleep 10
if [ -z "$control" ]; then
  me=$(keel admin keygen) bo=$(as bo admin keygen); admins="\"$me\", \"$bo\"" threshold=2 keys="--key bo/user.key"; spec $old d-2 > cluster.toml
  keel admin rotate --threshold 2 $me $bo --key bo/user.key --yes > /dev/null || unsure rotating
fi
sleep 5; stop d-2
keel admin add cluster.toml --yes $keys > add.txt 2>&1 || unsure "adding again"
if grep -q 'Copy the files.*d-2' add.txt; then install_ d-2; else start d-2; fi
sleep 5
if grep 'lists no server' d-2.log; then echo "BUG: d-2 is listed, and has taken itself out of its own founding.keel"; exit 1; fi
well; echo "d-2 runs."
