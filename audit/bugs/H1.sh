#!/bin/bash
# marks: strict
# A cluster of five sites (or of four: give 4) loses one site and one other server, the very loss that Keel promises to survive.
# The operator has new machines and the administrators' key, and follows docs/runbook.md. Control: give 6.
# Exits 1 if the rings cannot be brought back.

. "$(dirname "$0")/operator.sh"

sites=$(echo a b c d e f | cut -d' ' -f1-${1:-5}); servers=$(for s in $sites; do echo $s-1; done)
found $servers; enrol una
una project create p >/dev/null && echo precious | una cp - keel://p/f || unsure "the first save"
stop b-1 c-1; rm -r b-1 c-1    # Site b burns down, and c-1 dies.
prepare b-2 c-2; spec $(echo "$servers" | grep -v '[bc]-1') b-2 c-2 > cluster.toml
echo "--- recover";  keel admin recover --lost b,c-1 --yes 2>&1 | grep -v '^  ' | tail -4
echo "--- add the new machines"; keel admin add cluster.toml --yes 2>&1 | tail -1 | cut -c1-200
[ -d keel-servers/b-2 ] && install_ b-2 c-2
echo "--- recover again"; keel admin recover --lost b-1,c-1 --yes 2>&1 | tail -2
echo "--- read, and save"; una cat keel://p/f 2>&1 | cut -c1-200; echo more | una --timeout 10 cp - keel://p/g 2>&1 | cut -c1-200
[ "$(una cat keel://p/g 2>/dev/null)" = more ] && exit 0
echo "BUG: no command brings the cluster back"; exit 1
