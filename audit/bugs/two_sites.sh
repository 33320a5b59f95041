# shellcheck shell=bash
# Sourced by scripts in which Una at site a and Bob at site b mount the project `lab`.
[ "$1" = --control ] && export CONTROL=1 || export CONTROL=
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
cannot() { echo "cannot tell: $*"; exit 2; }
found; start $SERVERS; sleep 3; login a; export SCRIPT_PID=$$ SERVER_PIDS="${PID[a-1]} ${PID[b-1]} ${PID[c-1]} ${PID[d-1]}"
{ admin invite bob --yes && KEEL_HOME=$T/bob keel login bob.invite --site b && keel project create lab && keel share lab bob --right write; } > setup.log 2>&1 || cannot "$(tail -3 setup.log)"
# Runs the Python that is on standard input, which imports two_sites.py. At its limit, `timeout` ends its mounts too.
judge() { cat > check.py; PYTHONPATH=$KEEL_REPO/audit/bugs:$PYTHONPATH timeout -s KILL 200 python3 -Bu check.py
  case $? in 0) exit 0;; 11) exit 1;; *) cannot "the check failed";; esac; }
