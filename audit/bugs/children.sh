# shellcheck shell=bash
# Sourced by the other helpers. Once a process has ended, its id may go to a stranger's, so scripts do not call `kill`.
is_child() { local fields; { read -r fields < "/proc/$1/stat"; } 2> /dev/null && [[ ${fields##*) } = ?" $$ "* ]]; }
# `signal NAME ID...` signals those that are still this script's children. It fails if one is not.
signal() { local id code=0; for id in "${@:2}"; do { is_child "$id" && kill -s "$1" "$id"; } || code=1; done; return $code; }
# shellcheck disable=SC2046
end_jobs() { signal KILL $(jobs -p); }
