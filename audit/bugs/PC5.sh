#!/bin/bash
# marks: strict; needs: root
# Vera, who may only read a project, moves one of its files over a file of her own. With --control she may write there. It needs the Python package.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
must() { "$@" > must.log 2>&1 || { cat must.log; unsure "$*"; }; }
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una; enrol vera; must una project create reef
must una share reef vera --right "$([ "$control" ] && echo write || echo read)"
echo theirs > theirs; echo mine > mine; must una cp theirs keel://reef/a
export KEEL_HOME=$top/vera; must keel project create own; must keel cp mine keel://own/a
said=$(python3 -c '
import keel
from keel.filesystem import KeelFileSystem
try:
    KeelFileSystem().mv("reef/a", "own/a")
    print("no error")
except keel.Error as error:
    print(type(error).__name__)') || unsure "Python"
now=$(keel cat keel://own/a) || unsure "the read"
[ "$said/$now" = Denied/theirs ] && { echo "BUG: mv raised Denied, and yet it has replaced the destination"; exit 1; }
echo "RIGHT: mv gave $said, and the destination holds '$now'"
