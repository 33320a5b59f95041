#!/bin/bash
# marks: timing slow; needs: root nft mkfs.ext4
# The outside checker's probe `months` moves a split project's rings, lets its large files expire, and searches the disks.
out=$(mktemp -d) || exit 2; trap 'rm -rf "$out"' EXIT
python3 -B "$KEEL_REPO/audit/promise-check/probes.py" months "$out/run" > "$out/log" 2>&1
grep '^BROKEN P42' "$out/log" && exit 1
grep '^held   P42' "$out/log" || { tail "$out/log"; exit 2; }
