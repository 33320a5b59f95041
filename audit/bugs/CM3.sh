#!/bin/bash
# marks: strict; needs: root
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
must keel project create bare; must keel project set bare --keep-versions 0 --yes
echo old > old; $trigger && must keel cp old keel://bare/README
sleep 5; then=$(date -u +%Y-%m-%dT%H:%M:%SZ); sleep 5
mkdir data; for i in 1 2 3; do echo $i > data/$i; done
must keel cp -r data keel://bare/data
keel restore -r --at "$then" --delete keel://bare; code=$?
keel cat --version 1 keel://bare/data/1; read=$?
[ $code = 0 ] && [ $read = 3 ] && say 1 "restore --delete erased three files that it was not told by name, for good, with no --yes, and exits with 0"
[ $read = 0 ] && say 0 "the files are still there (restore exits with $code)"
say 2 "cannot tell: restore exits with $code, and cat with $read"
