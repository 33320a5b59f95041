#!/bin/bash
# marks: strict; needs: root
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
echo x > x; must keel cp --metadata sample=WRONG x keel://demo/from/x
must keel sync keel://demo/from keel://demo/to
$trigger || echo y > x
touch -d 2021-01-01 x; must keel cp --metadata sample=RIGHT x keel://demo/from/x
keel sync keel://demo/from keel://demo/to; code=$?
must keel stat --json keel://demo/to/x > out
[ $code = 0 ] && grep -q WRONG out && say 1 "sync exits with 0, and the copy still has sample=WRONG where its source has sample=RIGHT"
grep -q RIGHT out && say 0 "the copy has its source's label"
say 2 "cannot tell: sync exits with $code"
