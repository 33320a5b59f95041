#!/bin/bash
# marks: timing slow
# Splits the last part of one project again and again, until the primaries' reports pass 8 MiB. Long names only make it quicker.
# Exits 1 if, after a restart of every server, saves work while `keel status` says that they do not and `keel admin replace` fails.
case $1 in
split)
    pad=$(printf 'x%.0s' $(seq "${PAD:-1000}"))
    for n in $(seq 100 "${LAST:-159}"); do
        keel admin split --at "demo/$n$pad" --yes >split.out 2>&1 || { echo "split $((n - 99)): $(tail -1 split.out)"; exit 0; }
    done
    keel status >/dev/null; [ $? = 5 ] || touch all-well; exit 0 ;;
check)
    sleep 5
    echo hi | keel cp - keel://demo/zz || exit 2
    keel status >status.out; status=$?
    echo "keel status exits with $status:"; head -5 status.out | cut -c1-130
    timeout 60 keel admin replace miami-primary --yes >replace.out 2>&1; replace=$?
    echo "keel admin replace exits with $replace:"; tail -2 replace.out | cut -c1-160
    [ $status = 5 ] && [ $replace != 0 ] && exit 1
    exit 0 ;;
esac
me=$(realpath "$0"); folder=$(mktemp -d); trap 'rm -rf "$folder"' EXIT; cd "$folder" || exit 2
timeout 230 keel demo --dir demo -- "$me" split || exit 2
[ -e all-well ] && exit 0
keel demo --dir demo -- "$me" check
