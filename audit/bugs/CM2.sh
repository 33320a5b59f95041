#!/bin/bash
# marks: strict; needs: root
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
must keel project create bare; must keel project set bare --keep-versions 0 --yes
mkdir data; for i in 1 2 3; do echo $i > data/$i; done
must keel cp -r data keel://bare/data
$trigger && what=keel://bare/data || what=keel://bare
keel rm -r $what; code=$?
must keel ls -r keel://bare > left
[ $code = 0 ] && ! grep -q data/ left && say 1 "rm -r $what emptied a project that keeps no old versions, with no --yes, and exits with 0"
[ $code = 2 ] && say 0 "rm -r $what is refused without --yes"
say 2 "cannot tell: rm exits with $code"
