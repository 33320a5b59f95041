#!/bin/bash
# marks: timing slow
# A project is removed, created again under the same name, and given a file. Then machines that have never seen the name
# read that file with a default (fresh) read, while the secondaries replay old answers.
# Control: the same for a project whose name was never used before.
# Exits 1 if the bug shows, 0 if it does not, 2 if it could not tell.
if [ -z "$INSIDE" ]; then
    dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT
    INSIDE=$dir timeout 250 keel-lab up --site boston --out "$dir/run" \
        --set "fault = [{ at_s = 26, do = 'replay_old', target = { role = 'secondary', count = 1000 } }]" -- bash "$(realpath "$0")"
    exit "$(cat "$dir/verdict" 2>/dev/null || echo 2)"
fi
cd "$INSIDE"
new_machine() { rm -rf other; mkdir other; cp "$KEEL_HOME"/{founding.keel,site,user.key} other; KEEL_HOME=other "$@"; }
keel project create corals || exit
sleep $((28 - SECONDS)) # The attack replays a secondary's last checkpoint, and one is taken every 10 to 20 s.
# These reads let the secondaries note the state that they will replay.
for _ in $(seq 30); do keel project ls --max-stale 1h; done > /dev/null 2>&1
keel project rm corals && keel project create corals && keel project create control || exit
echo saved | keel cp - keel://corals/a && echo saved | keel cp - keel://control/a || exit
sleep 4
wrong=0 control=0
for _ in $(seq 12); do
    new_machine keel cat keel://corals/a > /dev/null; [ $? = 3 ] && wrong=$((wrong + 1))
    new_machine keel cat keel://control/a > /dev/null; [ $? = 3 ] && control=$((control + 1))
    sleep 3 # Otherwise the attack repeats its last true answer.
done
echo "fresh reads of the saved file that exited with 3, not found: $wrong of 12"
echo "control, with a name that was never reused: $control of 12"
if [ $control -gt 0 ]; then echo 2; elif [ $wrong -gt 0 ]; then echo 1; else echo 0; fi > verdict
