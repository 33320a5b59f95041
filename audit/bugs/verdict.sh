# shellcheck shell=bash disable=SC2034
# Sourced after servers.sh by scripts that end with `say CODE WORDS`. The processes in `mine` end with the script.
verdict=2 words="cannot tell: the set-up failed" mine=()
trap '{ signal KILL "${mine[@]}"; wait "${mine[@]}"; } 2> /dev/null; finish; echo "$words"; exit $verdict' EXIT
say() { verdict=$1 words=$2; exit; }
must() { "$@" || say 2 "cannot tell: $* failed"; }
trigger=true; [ "$1" != --control ] || trigger=false
