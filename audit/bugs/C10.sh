#!/bin/bash
# marks: timing
# A file of the index that is cut to nothing keeps the server from starting. Cut to half, it is repaired. About 20 s.
. "$(dirname "$0")/servers.sh"

SERVERS="a-1 b-1 c-1 d-1"; found; start $SERVERS; login a
keel project create p >/dev/null && echo text | keel cp - keel://p/file >/dev/null || exit 2
starts() { for _ in 1 2 3; do start "$1"; sleep 3; alive "$1" && return; done; return 1; }
table=data/index/keyspaces/0/tables/0; stop c-1 d-1; [ -s c-1/$table ] && [ -s d-1/$table ] || exit 2
truncate -s $(($(stat -c %s c-1/$table) / 2)) c-1/$table
starts c-1 || exit 2; echo "control, half of the file: $(grep -o 'the index is damaged.*' c-1.log)"
truncate -s 0 d-1/$table
starts d-1 && exit 0
echo "BUG: none of 3 starts works: $(tail -1 d-1.log)"; exit 1
