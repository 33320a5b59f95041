# Sourced by scripts that run a cluster on loopback as docs/run/set-up.md says, from the administrator's profile.
# A server's site is the part of its name before the dash.
source "$KEEL_REPO/audit/bugs/children.sh" || exit 2
top=$(mktemp -d); cd "$top" || exit 2; export KEEL_HOME=$top/admin; unset KEEL_SITE
ip=127.$((RANDOM % 200 + 20)).$((RANDOM % 250)).1 port=7400; declare -A pid line
trap 'exec 2>/dev/null; signal KILL ${pid[*]}; end_jobs; wait; cd /; rm -rf "$top"' EXIT
unsure() { echo "COULD NOT TELL: $*"; exit 2; }
prepare() { for n; do port=$((port + 1)); line[$n]="$n = { site = \"${n%-*}\", address = \"$ip:$port\", key = \"$(keel admin prepare $n)\", config.metrics = \"$ip:$((port + 1000))\" }"; done; }
spec() {    # Prints cluster.toml for these servers. The sites are $sites.
  printf 'name = "t"\nadministrators = [%s]\nthreshold = %s\n[sites]\n' "$admins" "${threshold:-1}"
  for s in $sites; do echo "$s = { $(for t in $sites; do [[ $t > $s ]] && printf '%s = %s, ' $t $((36#$s + 36#$t - 10)); done | sed 's/, $//') }"; done
  echo '[servers]'; for n; do echo "${line[$n]}"; done
}
start() { for n; do keel serve "$top/$n" 2>>$n.log & pid[$n]=$!; done; }
stop() { for n; do signal KILL ${pid[$n]} && wait ${pid[$n]}; unset "pid[$n]"; done 2>/dev/null; }
install_() { for n; do cp keel-servers/$n/{founding.keel,server.toml} $n/; start $n; done; }
status() { keel status --full 100 "$@"; }
well() { for _ in $(seq 20); do status >/dev/null 2>&1 && return; sleep 1; done; status; unsure "the cluster is not well"; }
found() {
  admins="\"$(keel admin keygen)\"$more_admins"; prepare "$@"; spec "$@" > cluster.toml
  keel admin init cluster.toml >/dev/null && install_ "$@" && keel login keel-servers/founding.keel --site ${1%-*} >/dev/null || unsure founding; well
}
enrol() { keel admin invite $1 --yes "${@:2}" >/dev/null && KEEL_HOME=$top/$1 keel login $1.invite >/dev/null || unsure "enrolling $1"; }
una() { KEEL_HOME=$top/una keel "$@"; }
