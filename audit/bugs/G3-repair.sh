#!/bin/bash
# marks: timing slow; needs: pgrep
# Brings both primaries of each site just past the policy's limit of 4 MiB, with splits by hand in place of the policy's own. Then kills one primary.
# Exits 1 if the policy's repair leaves the other primary of that site, which still runs, unable to answer.
if [ "$1" = inside ]; then
    admin() { keel admin "$@" --yes --key "$KEEL_HOME/administrator.key"; }
    leader() { keel status --json | python3 -c "import json,sys; print(next(r['members'][0] for r in json.load(sys.stdin)['rings'] if r['ring'] == '$1'))"; }
    for n in $(seq 12); do
        keel project create "p$n" --home hamburg >/dev/null && echo | keel cp - "keel://p$n/a" >/dev/null || exit 2
        echo "p$n" >"$(leader "$(keel stat --json "keel://p$n/a" | grep -o '"ring":"[^"]*' | cut -c9-)")"
        [ -e hamburg-p0 ] && [ -e hamburg-p1 ] && break
    done
    [ -e hamburg-p0 ] && [ -e hamburg-p1 ] || exit 2
    pad=$(printf 'x%.0s' $(seq 1000))
    for n in $(seq 100 145); do
        for group in 0 1; do admin split --at "$(cat hamburg-p$group)/$n$pad" >/dev/null || exit 2; done
        [ "$n" -ge 128 ] && keel status | grep 'so many epochs' | grep lisbon-p0 | grep -q lisbon-p1 && break
    done
    echo "after $((n - 99)) splits of each project:"; keel status | grep '^!' | cut -c1-200
    admin balance set --period 2s --replace-after 4s >/dev/null || exit 2
    kill -9 "$(pgrep -P $PPID -f 'serve lisbon-p0')"
    for _ in $(seq 20); do
        sleep 3; keel status >status.out
        if grep -q 'lisbon-p1 does not answer' status.out && pgrep -P $PPID -f 'serve lisbon-p1' >/dev/null; then
            echo "after lisbon-p0 died, with lisbon-p1 still running:"; head -8 status.out | cut -c1-150; touch shown; break
        fi
    done
    touch told; exit 0
fi
me=$(realpath "$0"); folder=$(mktemp -d); trap 'rm -rf "$folder"' EXIT; cd "$folder" || exit 2
cat >sites.toml <<END
[sites]
hamburg = { continent = "europe" }
bergen = { continent = "europe" }
lisbon = { continent = "europe" }
boston = { continent = "america" }
[round_trip_ms]
hamburg = { bergen = 2, lisbon = 3, boston = 4 }
bergen = { lisbon = 3, boston = 4 }
lisbon = { boston = 4 }
END
timeout 290 keel-lab up --site hamburg --topology sites.toml --set cluster.primaries_per_site=2 --set cluster.secondaries_per_site=1 -- "$me" inside
[ -e shown ] && exit 1; [ -e told ] && exit 0; exit 2
