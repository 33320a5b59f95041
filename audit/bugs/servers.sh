# Sourced by scripts that tamper with servers' disks or clocks, from a user's profile. It runs a cluster in a temporary folder.
# SERVERS names the servers as SITE-NUMBER.
source "$KEEL_REPO/audit/bugs/children.sh" || exit 2
T=$(mktemp -d); cd "$T" || exit 2
export KEEL_HOME=$T/user
HOST=127.$((RANDOM % 200 + 20)).$((RANDOM % 250)).$((RANDOM % 250 + 1))
declare -A PID PORT=()
finish() { stop "${!PID[@]}"; cd /
  awk -v t="$T/" 'index($2, t) == 1 { print $2 }' /proc/mounts | tac | xargs -r -n1 umount -l; [ -n "$KEEP" ] || rm -rf "$T"; }
trap finish EXIT
admin() { KEEL_HOME=$T/admin keel admin "$@"; }
describe() { PORT[$1]=$((17000 + 2 * ${#PORT[@]})); mkdir -p "$1"
  echo "$1 = { site = \"${1%-*}\", address = \"$HOST:${PORT[$1]}\", key = \"$(admin prepare "$T/$1" 2>/dev/null)\", config.metrics = \"$HOST:$((PORT[$1] + 1))\" }" >> cluster.toml; }
found() {
  sites=($(for s in $SERVERS $LATER; do echo "${s%-*}"; done | sort -u))
  { echo 'name = "t"'; echo "administrators = [\"$(admin keygen 2>/dev/null)\"]"; echo "threshold = 1"; echo "[sites]"
    for i in "${!sites[@]}"; do echo "${sites[i]} = { $(for o in "${sites[@]:i+1}"; do printf '%s = 10, ' "$o"; done | sed 's/, $//') }"; done
    echo "[servers]"; } > cluster.toml
  for s in $SERVERS; do describe "$s"; done
  admin init cluster.toml > init.log 2>&1 || { cat init.log; exit 2; }
  for s in $SERVERS; do cp keel-servers/"$s"/{founding.keel,server.toml} "$s"; done; }
start() { for s; do keel serve "$T/$s" >> "$s.log" 2>&1 & PID[$s]=$!; disown; done; }
alive() { is_child "${PID[$1]}"; }
stop() { for s; do signal KILL "${PID[$s]}" 2>/dev/null; done; for s; do for _ in $(seq 100); do alive "$s" || break; sleep 0.1; done; unset "PID[$s]"; done; }
login() { KEEL_HOME=$T/admin keel login keel-servers/founding.keel --site "$1" > login.log 2>&1 && admin invite una --yes >> login.log 2>&1 &&
  keel login una.invite >> login.log 2>&1 || { cat login.log; exit 2; }; }
