# shellcheck shell=bash
# Sourced first by scripts that ask whether Keel commits `out` before `finished`, from the folder `up` to keel://demo/w.
# shellcheck disable=SC1091
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
trap end_jobs EXIT
await() { for _ in $(seq 600); do grep -q "$1" feed && return; sleep 0.1; done; say 2 "cannot tell: $1 was never saved"; }
start_watch() { keel sync --watch up keel://demo/w > /dev/null 2>&1 & }
must mkdir up
keel watch keel://demo/w > feed 2>&1 &
for try in $(seq 60); do echo "$try" | must keel cp - keel://demo/w/ready; sleep 0.5; ! grep -q w/ready feed || break; done
await w/ready
