#!/bin/bash
# marks: strict
# A sync of two top-level folders that lie in one ring of a split project. With --control they have a common folder.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
must keel project create p --faults 1 > /dev/null
must keel admin split --at p/m --yes
if $trigger; then job=job; else job=job/all; fi
mkdir -p "$job/data" "$job/flags"
for n in $(seq 1000); do echo "$n" > "$job/data/out-$n"; done; touch "$job/flags/out-done"
must keel sync job keel://p/
steps=$(keel ls -r -l --json keel://p/ | python3 -c '
import json, sys
print(len({row["time"] for row in map(json.loads, sys.stdin) if "out-" in row["url"]}))')
[ "$steps" -gt 0 ] || say 2 "cannot tell: no listing"
[ "$steps" = 1 ] || say 1 "BUG: the files appeared in $steps steps, though all are in one ring"
say 0 "OK: all files appeared at once"
