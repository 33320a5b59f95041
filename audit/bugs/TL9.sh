#!/bin/bash
# marks: strict
# An instrument that may only add syncs a new folder of mode 700, which a split runs through. The control has no split.
# shellcheck disable=SC1091
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
from two_sites import CONTROL, sh, verdict
assert sh("keel project create raw && keel share keel://raw/in/ bob --right add")[0] == 0
if not CONTROL: assert sh("keel admin split --at raw/in/s/k -y", "admin")[0] == 0
code, words = sh("mkdir -p src && mkdir -m 700 src/s && echo 1 | tee src/s/a > src/s/z && keel sync src keel://raw/in/", "bob")
print(f"the sync exits with {code}: {words}")
if code != 0: verdict(False)
code, mode = sh("umask 022; keel cp -r keel://raw/in/ out > /dev/null 2>&1 && stat -c %a out/s"); assert code == 0
print("the folder comes back with mode", mode)
verdict(mode != "700")
P
