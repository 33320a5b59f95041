#!/bin/bash
# marks: timing slow; needs: root tc nsenter
# Python puts and gets a folder of 120 files of 900 kB, behind a link of 20 Mbit/s. The control has 8 files.
MBIT=20
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/verdict.sh"
# `home` runs a command behind a link of $MBIT each way, in a network namespace of its own.
unshare -n sleep 600 & user=$!; mine+=("$user"); sleep 0.5
home() { nsenter -t $user -n "$@"; }
must ip link add v0 type veth peer name v1 netns $user; must ip link set v0 up
must home sh -c 'ip link set lo up && ip addr add 10.9.0.2/24 dev v1 && ip link set v1 up'
must tc qdisc add dev v0 root tbf rate "${MBIT}mbit" burst 100kb latency 100ms
must home tc qdisc add dev v1 root tbf rate "${MBIT}mbit" burst 100kb latency 100ms
eval "plain_$(declare -f describe)"
describe() { HOST=10.9.0.$((10 + ${#PORT[@]})); ip addr add "$HOST/24" dev v0; plain_describe "$1"; }
found; start $SERVERS; sleep 3; login a
must keel project create lab > /dev/null 2>&1
bytes=108000000; $trigger || bytes=7200000
mkdir data; head -c $bytes /dev/urandom | split -b 900000 -d -a 3 - data/f
must keel cp -r data keel://lab/saved
mkdir new; head -c $bytes /dev/urandom | split -b 900000 -d -a 3 - new/f
cat > try.py <<'END'
import sys, time, fsspec
fs, failures = fsspec.filesystem("keel"), 0
for call, source, to in [(fs.put, "new", "lab/put"), (fs.get, "lab/saved", "got")]:
    began = time.time()
    try:
        call(source, to, recursive=True)
        print(f"{source} to {to}: done in {time.time() - began:.0f} s")
    except OSError as error:
        failures += 1
        print(f"{source} to {to}: after {time.time() - began:.0f} s, {type(error).__name__}: {error}")
sys.exit(11 if failures else 0)
END
home timeout 200 python3 -u try.py; code=$?
KEEL_HOME=$T/admin keel status > /dev/null || say 2 "cannot tell: the cluster is not well"
[ $code = 11 ] && say 1 "BUG: a call failed, though the cluster and the link are well"
[ $code = 0 ] && diff -r data got && say 0 "right: both calls succeeded"
say 2 "cannot tell: exit code $code"
