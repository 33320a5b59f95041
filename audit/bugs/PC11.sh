#!/bin/bash
# marks: strict; needs: root
# Git and keel are given one .gitignore. With --control it has only simple patterns. It needs git.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
must() { "$@" > must.log 2>&1 || { cat must.log; unsure "$*"; }; }
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una; must una project create reef
mkdir -p tree/Icon; for f in Icon/logo.svg $'Icon\r' run-1.key run_1.key runa1.key notes; do echo x > "tree/$f"; done
if [ "$control" ]; then printf 'Icon?\nrun[-_]1.key\n'; else printf 'Icon\r\r\nrun[_\\-z]1.key\n'; fi > patterns
must git init -q repository
git --git-dir=repository/.git --work-tree=tree ls-files -z --others --exclude-from="$top/patterns" | sort -z > by-git; [ -s by-git ] || unsure git
una sync --exclude "$(cat patterns)" tree keel://reef/tree > sync.log 2>&1; code=$?
[ $code = 2 ] && { echo "RIGHT: the patterns were refused"; exit 0; }
[ $code = 0 ] || unsure "the sync"; must una sync keel://reef/tree back
find back -type f -printf '%P\0' | sort -z > by-keel
cmp -s by-git by-keel && { echo "RIGHT: keel saved the files that Git keeps"; exit 0; }
echo "BUG: Git keeps $(tr '\0' ' ' < by-git | cat -v)and keel saved $(tr '\0' ' ' < by-keel | cat -v)"; exit 1
