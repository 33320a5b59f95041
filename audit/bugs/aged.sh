# shellcheck shell=bash disable=SC2086
# Sourced first by scripts that need very many files. `age FILES` starts four servers, whose project `p` has them in t/.
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" && source "$KEEL_REPO/audit/bugs/verdict.sh" || exit 2
quietly() { must "$@" >> steps.log 2>&1; }
age() {
    found; start $SERVERS; login a
    quietly keel project create p
    for n in 1 2; do quietly keel cp - keel://p/first <<< $n; done
    for n in 1 2; do
        before=$(cksum < a-1/data/checkpoints)
        for _ in $(seq 200); do [ "$(cksum < a-1/data/checkpoints)" = "$before" ] || break; sleep 0.25; done
    done 2> /dev/null
    stop $SERVERS
    quietly keel-lab aged forge --files "$1" $SERVERS
    start $SERVERS
}
