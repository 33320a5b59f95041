#!/bin/bash
# marks: timing; needs: root
# An emptied project is removed just after its ring has split. With --control there is no split.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
must() { "$@" > must.log 2>&1 || { cat must.log; unsure "$*"; }; }
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una
for n in 1 2 3 4 5 6; do
  must una project create reef$n; mkdir -p files/z; (cd files/z && seq 5000 | xargs touch); must una cp -r files/z keel://reef$n/z
  [ "$control" ] || must keel admin split --at reef$n/m --yes
  must una rm -r --yes keel://reef$n
  said=$(una project rm --erase-history reef$n 2>&1); code=$?
  if [ $code = 4 ] && [[ $said == *"still has files"* ]]; then
    names=$(una ls -r keel://reef$n 2> /dev/null); [ $? != 5 ] && [ -z "$names" ] || unsure "the project is not empty"
    echo "BUG: the project has no file, and project rm exited with 4: ${said##*keel: }"; exit 1
  fi
  [ $code = 0 ] || [ $code = 5 ] || unsure "$said"
done
echo "RIGHT: no empty project was said to have files"
