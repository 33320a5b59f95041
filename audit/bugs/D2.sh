#!/bin/bash
# marks: timing
# The secondaries replay old answers. A user creates a project, sees it listed, and then is shown a list without it.
# Control: the same is tried with a file's listing, which the user's floor protects.
# Exits 1 if the bug shows, 0 if it does not, 2 if it could not tell.
if [ -z "$INSIDE" ]; then
    dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT
    INSIDE=$dir timeout 200 keel-lab up --site boston --out "$dir/run" \
        --set "fault = [{ at_s = 0, do = 'replay_old', target = { role = 'secondary', count = 1000 } }]" -- bash "$(realpath "$0")"
    exit "$(cat "$dir/verdict" 2>/dev/null || echo 2)"
fi
# These reads let the secondaries note the state that they will replay.
for _ in $(seq 20); do keel project ls --max-stale 1h; keel ls --max-stale 1h keel://demo; done > /dev/null 2>&1
keel project create corals && echo x | keel cp - keel://demo/new-file || exit
keel project ls | grep -q corals || exit
projects=0 files=0
for _ in $(seq 20); do
    list=$(keel project ls --max-stale 1h) && ! grep -q corals <<< "$list" && projects=$((projects + 1))
    list=$(keel ls --max-stale 1h keel://demo) && ! grep -q new-file <<< "$list" && files=$((files + 1))
    sleep 0.3
done
echo "lists of projects that lacked the user's own new project: $projects of 20"
echo "control, lists of files that lacked the user's own new file: $files of 20"
if [ $files -gt 0 ]; then echo 2; elif [ $projects -gt 0 ]; then echo 1; else echo 0; fi > "$INSIDE/verdict"
