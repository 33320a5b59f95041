# shellcheck shell=bash
# Sourced in place of operator.sh by scripts that follow the runbook after a disaster.
# `old` names the servers that are backed up and restored, and `lost` those that a recovery gives up.
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
sites="a b c d" old="a-1 b-1 c-1 d-1" lost="a-1 b-1 c-1"
as() { KEEL_HOME=$top/$1 keel "${@:2}"; }
prepare() {    # As operator.sh's, but a name that ends in -s is a secondary.
  for n; do port=$((port + 1))
    line[$n]="$n = { site = \"${n%-*}\", address = \"$ip:$port\", key = \"$(keel admin prepare $n $([[ $n = *-s ]] && echo --secondary))\", config.metrics = \"$ip:$((port + 1000))\" }"; done; }
back_up() { stop $old; for n in $old; do cp -a --sparse=always $n $n.backup; done; start $old; well; }
restore() {    # The runbook's "After a restore from backups", steps 2 and 3.
  stop $old; for n in $old; do rm -r $n; cp -a --sparse=always $n.backup $n; touch $n/data/restored; done
  start $old; sleep 8
}
spares() { prepare "$@"; spec "${!line[@]}" > cluster.toml; keel admin add cluster.toml --yes > /dev/null || unsure adding; install_ "$@"; well; }
recover() {    # Drops all that was saved since `stop d-1`.
  stop $lost; start d-1; sleep 3
  keel admin recover --lost ${lost// /,} --yes > recover.txt 2>&1 || { tail -3 recover.txt; unsure "the recovery failed"; }
  keel accept-loss > /dev/null 2>&1
}
