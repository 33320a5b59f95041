#!/bin/bash
# marks: strict; needs: root /dev/fuse
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
from two_sites import CONTROL, mount, sh, verdict
# A split lies between a file and the temporary name that sed gives its next version. The control has no split.
if not CONTROL: assert sh("keel admin split --at lab/p -y", "admin")[0] == 0
mount("A")
code, words = sh("cd A && echo a > f && sync . && sed -i s/a/b/ f 2>&1")
print(words); assert code == 0 or "cross-device" in words
verdict(code != 0)
P
