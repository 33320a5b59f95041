# shellcheck shell=bash disable=SC2034
# Sourced first by scripts that need only `keel demo`. It starts the script anew inside one, in a temporary folder.
# The script ends with `say CODE WORDS`. Any other end means that it cannot tell.
if [ -z "$VERDICT" ]; then
  me=$(realpath "$0"); T=$(mktemp -d) || exit 2; trap 'cd /; rm -rf "$T"' EXIT; cd "$T" || exit 2
  VERDICT=$T/verdict TMPDIR=$T keel demo -- bash "$me" "$@" < /dev/null > log 2>&1
  grep '^> ' log
  read -r code words < verdict || { tail log; echo "cannot tell"; exit 2; }
  echo "$words"; exit "$code"
fi
source "$KEEL_REPO/audit/bugs/children.sh" || exit 2
umask 022
say() { echo "$*" > "$VERDICT"; exit; }
must() { "$@" || say 2 "cannot tell: $* failed"; }
if [ "$1" = --control ]; then export CONTROL=1; trigger=false; else export CONTROL=; trigger=true; fi
