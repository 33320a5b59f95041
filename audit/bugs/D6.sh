#!/bin/bash
# marks: timing slow
# `keel sync` saves an edited file, records that in the profile, and is interrupted while it uploads a large file.
# A sync in the other direction, with --max-stale, then meets a secondary that replays its last answer.
# Control: the same, but the first sync runs to its end.
# Exits 1 if the bug shows, 0 if it does not, 2 if it could not tell.
if [ -z "$INSIDE" ]; then
    dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT
    INSIDE=$dir timeout 280 keel-lab up --site boston --out "$dir/run" \
        --set "fault = [{ at_s = 0, do = 'replay_old', target = { role = 'secondary', site = 'boston', count = 2 } }]" -- bash "$(realpath "$0")"
    exit "$(cat "$dir/verdict" 2>/dev/null || echo 2)"
fi
cd "$INSIDE"
# Prints what the local file holds afterwards. $2 is `interrupted` or `whole`.
attempt() {
    mkdir "$1"; echo old > "$1/notes"
    keel sync "$1" "keel://demo/$1" > /dev/null || return
    sleep 3.2
    echo "newer work" > "$1/notes"
    if [ "$2" = interrupted ]; then
        truncate -s 100G "$1/large" # It is sparse, and all its chunks are alike.
        timeout -s INT 1.6 keel sync "$1" "keel://demo/$1" > /dev/null 2>&1
        rm "$1/large"
    else
        keel sync "$1" "keel://demo/$1" > /dev/null
    fi
    said=$(keel sync --max-stale 1m "keel://demo/$1" "$1" 2>&1); code=$?
    [ "$(keel cat "keel://demo/$1/notes")" = "newer work" ] || return
    echo "$2: exit $code, the local file holds: $(cat "$1/notes")    [$said]"
}
# The attack gives the first sync a true answer, which it can replay, only half of the time.
for n in $(seq 20); do
    { attempt "a$n" interrupted; attempt "b$n" whole; } | tee -a results
    [ "$(grep -c '^interrupted.*holds: old' results)" -ge 2 ] && break
done
if grep -q '^whole.*holds: old' results || ! grep -q '^interrupted' results; then echo 2
elif grep -q '^interrupted.*holds: old' results; then echo 1; else echo 0; fi > verdict
