#!/bin/bash
# marks: strict
# A sync of 7,000 files with paths of 900 bytes, in one ring with no quota. With --control the paths have 100.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
must keel project create p --faults 1 > /dev/null
part=$(printf 'd%.0s' $(seq 200)) folder=job/$(printf 'd%.0s' $(seq 80))
! $trigger || folder=$folder/$part/$part/$part/$part
mkdir -p "$folder"
(cd "$folder" && for n in $(seq 7000); do echo "$n" > "out-$n"; done)
must keel sync job keel://p/job
steps=$(keel ls -r -l --json keel://p/job/ | python3 -c '
import collections, json, sys
rows = map(json.loads, sys.stdin)
print(*collections.Counter(row["time"] for row in rows if "out-" in row["url"]).values())')
[ -n "$steps" ] || say 2 "cannot tell: no listing"
[ "$steps" = 7000 ] || say 1 "BUG: the sync's 7,000 files appeared in several steps: $steps"
say 0 "OK: all files appeared at once"
