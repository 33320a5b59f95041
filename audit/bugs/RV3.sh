#!/bin/bash
# marks: strict; needs: root
# cp -r erases files for good that it does not name. --control keeps old versions.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
set -e
keel project create bare
[ "$CONTROL" ] || keel project set bare --keep-versions 0
echo theirs | keel cp - keel://bare/data/a
mkdir data; echo mine >data/a
code=0; keel cp -r data keel://bare/data || code=$?
read_code=0; old=$(keel cat --version 1 keel://bare/data/a) || read_code=$?
[ "$old" != theirs ] || say 0 "cp -r exited with $code, and the earlier bytes are still there"
[ $read_code = 3 ]
say 1 "cp -r exited with $code without --yes, and the earlier data/a is gone for good"
