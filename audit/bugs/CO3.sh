#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
export TMPDIR=/dev/shm
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"
found a-1 b-1 c-1 d-1; enrol una; enrol bob
head -c 120000000 /dev/urandom > big
{ una project create p && una share p bob && una cp big keel://p/big; } > /dev/null || unsure "the upload"
# Bob's program reads slowly. After its first MB, Una ends his right.
{ KEEL_HOME=$top/bob keel cat keel://p/big 2> error; echo $? > code; } | {
  head -c 1000000 > /dev/null; [ $control ] || una unshare p bob > /dev/null < /dev/null; sleep 2; cat > /dev/null; }
cat error; code=$(cat code)
una cat keel://p/big | cmp - big || unsure "the owner cannot read the file"
if [ $code = 7 ] || grep -q 'are lost' error; then echo "BUG: cat exits with $code and calls the bytes lost, and the owner reads them whole"; exit 1; fi
case $code in 0|6) echo "RIGHT: cat exits with $code"; exit 0;; esac; unsure "cat exits with $code"
